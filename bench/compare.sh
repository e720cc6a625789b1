#!/usr/bin/env bash
# Runs several servers in turn on the same load, and prints every run and each server's median and range.
#
# Usage: bench/compare.sh ROUNDS SERVER SERVER... [-- BENCH_FLAG...]
#
# Each SERVER is the first argument of run.sh, whose environment variables apply.
# OUTPUT_DIRECTORY keeps one directory per run. Needs jq.
set -euo pipefail
# shellcheck source=bench/servers.sh
source "$(dirname "$0")/servers.sh"
(($# >= 2)) && [[ $1 =~ ^[1-9][0-9]*$ ]] || exit_with_usage
round_count=$1
shift
servers=()
while (($# > 0)) && [[ $1 != -- ]]; do
	servers+=("$1")
	shift
done
(($# == 0)) || shift

create_directories
export CLIENT=$client

status=0
for ((round = 1; round <= round_count; round++)); do
	for index in "${!servers[@]}"; do
		echo "== round $round: ${servers[index]}"
		run_directory=$output_directory/server$((index + 1))-round$round
		rm -f "$run_directory/summary.json"
		passed=true
		OUTPUT_DIRECTORY=$run_directory "$repository/bench/run.sh" "${servers[index]}" --quiet "$@" || passed=false status=1
		[[ -s $run_directory/summary.json ]] || exit 1
		jq --argjson index "$index" --arg server "${servers[index]}" --argjson passed "$passed" \
			'. + {$index, $server, $passed}' "$run_directory/summary.json" >>"$work_directory/runs.json"
	done
done

echo "== median (minimum to maximum)"
jq -rs '
	def median: sort | (.[(length - 1) / 2 | floor] + .[length / 2 | floor]) / 2;
	def format_range(scale): map(. * scale | round / scale) | "\(median * scale | round / scale) (\(min) to \(max))";
	group_by(.index) | (.[0] | map(.readings_per_cpu_second) | median) as $reference | .[] |
	"\(.[0].server): \(map(select(.passed)) | length) of \(length) runs passed",
	"  readings per CPU second  \(map(.readings_per_cpu_second) | format_range(1)), " +
		"\(map(.readings_per_cpu_second) | median / $reference * 1000 | round / 1000) times the first",
	"  readings per second      \(map(.live.readings_per_second + .backfill.readings_per_second) | format_range(1))",
	"  live p99, ms             \(map(.live.latency.p99_ms) | format_range(10))",
	"  peak MiB of one process  \(map(.nodes | map(.resident_bytes) | max / 1048576) | format_range(1))"
' "$work_directory/runs.json"
exit "$status"
