#!/usr/bin/env bash
# Loads hours of data into one node as fast as it accepts them, and waits for its merges. Prints the bytes that
# it keeps and, for sensorlog, the bytes that it wrote.
#
# Usage: bench/storage.sh 'KIND[=BINARY] [SERVER_FLAG...]' [BENCH_FLAG...]
#
#   KIND         sensorlog or victoria-metrics
#   CLIENT       sensorlog binary that generates the load (default: built from this tree)
#   RESTARTS     instead of waiting, times this many restarts of sensorlog after kill -9
#   PORT_BASE    first of 2 ports (default: 18086)
#   DATA_ROOT    parent of the temporary data directory, on a real disk (default: /var/tmp)
#
# Example: bench/storage.sh 'sensorlog --shards 1' --profile tidy --turbines 250 --preload 12h
set -euo pipefail
# shellcheck source=bench/servers.sh
source "$(dirname "$0")/servers.sh"

set_up_benchmark 'sensorlog|victoria-metrics' "${1:-}"
shift
NODES=1 "start_${kind//-/_}"
url=${server_urls[0]}

# sum_metric PATTERN adds up the samples whose name and labels match.
sum_metric() {
	curl -fsS "$url/metrics" | awk -v pattern="^$1" '$0 ~ pattern { total += $NF } END { printf "%.0f\n", total }'
}

# wait_until_stable SECONDS COMMAND... returns once the output has not changed for SECONDS.
wait_until_stable() {
	local previous='' current
	while current=$("${@:2}") && [[ $current != "$previous" ]]; do
		previous=$current
		sleep "$1"
	done
}

print_sensorlog_sizes() {
	local name
	echo -n "$1"
	for name in segments segment_readings segment_bytes rollup_bytes 'disk_written_bytes_total.kind="flush"' 'disk_written_bytes_total.kind="compaction"'; do
		echo -n " ${name//[\"]/}=$(sum_metric "sensorlog_${name}[ }]")"
	done
	echo
}

"$client" bench --url "$url" "${server_bench_flags[@]}" --no-check --warm-up 0s --duration 1s --timeout 60s "$@" 2>&1 | grep -v '^ *[0-9.]* s \|^preload: '

if ((${RESTARTS:-0} > 0)); then
	print_sensorlog_sizes loaded
	for ((restart = 0; restart < RESTARTS; restart++)); do
		echo "$(sum_metric 'sensorlog_memtable_bytes ') bytes of memtables"
		kill -KILL "${server_pids[0]}"
		wait "${server_pids[0]}" 2>/dev/null || true
		start_microseconds=${EPOCHREALTIME/[.,]/}
		start_sensorlog_node 0
		wait_until_ready /ready
		echo "ready after $(((${EPOCHREALTIME/[.,]/} - start_microseconds) / 1000)) ms"
		sleep 2
	done
	exit
fi

if [[ $kind == victoria-metrics ]]; then
	curl -fsS "$url/internal/force_flush"
	sleep 10
	curl -fsS "$url/internal/force_merge"
	wait_until_stable 30 sum_metric 'vm_rows_merged_total.type="storage'
	echo "merged readings=$(sum_metric 'vm_rows[{]type="storage') data_bytes=$(sum_metric 'vm_data_size_bytes.type="storage')" \
		"index_bytes=$(sum_metric 'vm_data_size_bytes.type="indexdb')"
	exit
fi

wait_until_stable 10 sum_metric 'sensorlog_(disk_written_bytes_total.kind="(flush|compaction|rollup)"|merge_backlog)'
print_sensorlog_sizes loaded
sleep 120 # A shard without writes then merges its newest segments.
wait_until_stable 30 sum_metric 'sensorlog_disk_written_bytes_total.kind="(compaction|rollup)"'
print_sensorlog_sizes merged
