#!/usr/bin/env bash
# Pauses the third node under load, and prints what its catch-up cost.
#
# Usage: bench/catch-up.sh 'sensorlog[=BINARY] [SERVER_FLAG...]' [BENCH_FLAG...]
#
#   ABSENCE  pause, kill or erase, then :SECONDS (default: pause:60)
#   BEFORE   seconds of load before the fault, at least 20 (default: 22)
#   AFTER    seconds of load after the node returns (default: 30)
#
# The environment variables of run.sh apply. A cost is the total over AFTER, less the steady rate before the fault.
# That rate can include the warm-up, so the last line gives the CPU of all nodes over the rate of the last 8 s.
set -euo pipefail
absence=${ABSENCE:-pause:60}
after_seconds=${AFTER:-30}
fault_second=${BEFORE:-22}
if [[ -z ${OUTPUT_DIRECTORY:-} ]]; then
	OUTPUT_DIRECTORY=$(mktemp -d)
	trap 'rm -rf "$OUTPUT_DIRECTORY"' EXIT
fi
export OUTPUT_DIRECTORY WRITE_NODES=2 FAULT=${absence%:*}:$fault_second:${absence#*:}
"$(dirname "$0")/run.sh" "$1" --quiet --no-check --warm-up 10s \
	--duration "$((fault_second - 10 + ${absence#*:} + after_seconds))s" "${@:2}" | grep -e '^server' -e '^failed' | cut -c 1-100

awk -F , -v fault_times="$(cut -d ' ' -f 2 "$OUTPUT_DIRECTORY/fault_times" | xargs)" '
function value(name) { return $(column[name]) }
function sample(totals) {
	totals["seconds"]++
	totals["follower CPU s"] += value("node3_cpu_seconds")
	totals["leader CPU s"] += value("node1_cpu_seconds") + value("node2_cpu_seconds")
	totals["disk MiB"] += value("node3_disk_bytes") / 2^20
	totals["network MiB"] += (value("node3_entry_bytes") + value("node3_segment_bytes")) / 2^20
}
function maximum(a, b) { return a > b ? a : b }
BEGIN { split(fault_times, times, " "); start = times[1]; end = times[2] }
NR == 1 { for (i = 1; i <= NF; i++) column[$i] = i; next }
value("unix_time") > start - 9 && value("unix_time") < start - 1 { sample(before); p99_before += value("live_p99_ms") }
value("unix_time") > start && value("unix_time") < start + 5 { worst = maximum(worst, value("live_max_ms")) }
value("unix_time") > end - 1 {
	sample(after)
	cpu_seconds[after["seconds"]] = value("node1_cpu_seconds") + value("node2_cpu_seconds") + value("node3_cpu_seconds")
	if (!converged && value("unix_time") > end) {
		catch_up_seconds++; p99_during += value("live_p99_ms"); p99_worst = maximum(p99_worst, value("live_p99_ms"))
		if (value("replica_lag_entries") >= 0 && value("replica_lag_entries") < 5000) converged = value("unix_time") - end
	}
}
END {
	printf "catch-up        %s; worst acknowledgment at the fault %d ms; p99 per second: %d ms before, %d ms during (worst %d)\n",
		converged ? sprintf("%.1f s", converged) : "unfinished", worst, p99_before / before["seconds"], p99_during / catch_up_seconds, p99_worst
	printf "cost           "
	count = split("network MiB,disk MiB,follower CPU s,leader CPU s", names, ",")
	for (i = 1; i <= count; i++) printf " %.1f %s;", after[names[i]] - before[names[i]] / before["seconds"] * after["seconds"], names[i]
	print ""
	for (i = after["seconds"] - 8; i < after["seconds"]; i++) steady_cpu += cpu_seconds[i] / 8
	for (i = 2; i <= catch_up_seconds + 3; i++) extra_cpu += cpu_seconds[i] - steady_cpu
	printf "CPU             %.1f s on all nodes, until 2 s after the catch-up\n", extra_cpu
}' "$OUTPUT_DIRECTORY/series.csv"
