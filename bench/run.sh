#!/usr/bin/env bash
# Starts a server on loopback, runs `sensorlog bench` against it, prints the figures and cleans up.
#
# Usage: bench/run.sh 'KIND[=BINARY] [SERVER_FLAG...]' [BENCH_FLAG...]
#
#   KIND              sensorlog, victoria-metrics or influxdb
#   CLIENT            sensorlog binary that generates the load (default: built from this tree)
#   SERVER_CPUS       one CPU list per server process, such as "0-3 4-7 8-11"
#   CLIENT_CPUS       CPU list of the load generator
#   NODES             sensorlog nodes (default: 3)
#   WRITE_NODES       nodes that receive requests, from the first (default: all)
#   FAULT             pause:AT:SECONDS, kill:AT:SECONDS or erase:AT:SECONDS, on the last sensorlog node.
#                     cold:AT:SECONDS kills all nodes, and drops their files from the page cache.
#                     Further ones, after commas, hit the nodes before it; AT counts from the previous one's end
#   RESIZE            NODES:AT grows the cluster to NODES, shrinks it back, and restarts each node, from second AT on
#   HISTORY_END       RFC 3339 time; first loads the year of the history profile that ends then
#   TLS               1 runs sensorlog with TLS on both listeners, and with a token
#   PORT_BASE         first of 2 * NODES ports (default: 18086)
#   DATA_ROOT         parent of the temporary data directory, on a real disk (default: /var/tmp)
#   OUTPUT_DIRECTORY  keeps summary.json, series.csv, stored_bytes and the server logs
set -euo pipefail
# shellcheck source=bench/servers.sh
source "$(dirname "$0")/servers.sh"
# shellcheck source=bench/resize.sh
source "$repository/bench/resize.sh"

set_up_benchmark 'sensorlog|victoria-metrics|influxdb' "${1:-}"
shift
[[ -z ${FAULT:-} || $kind:$FAULT =~ ^sensorlog:((pause|kill|erase|cold):[0-9]+:[0-9]+,?)+$ ]] ||
	fail "FAULT is '$FAULT', expected pause, kill, erase or cold, then :AT:SECONDS, with a sensorlog server"
[[ -z ${RESIZE:-} || $kind:$RESIZE =~ ^sensorlog:[0-9]+:[0-9]+$ ]] || fail "RESIZE is '$RESIZE', expected NODES:AT, with a sensorlog server"

"start_${kind//-/_}"

# wait_for_seconds SECONDS returns early if the load generator has exited.
wait_for_seconds() {
	local deadline=$((${EPOCHREALTIME/[.,]/} + $1 * 1000000))
	while ((${EPOCHREALTIME/[.,]/} < deadline)) && kill -0 "${client_pids[0]}" 2>/dev/null; do
		sleep 0.05
	done
}

inject_fault() {
	local action start length index=$2
	IFS=: read -r action start length <<<"$1"
	wait_for_seconds "$start"
	echo "fault_start $EPOCHREALTIME" | tee -a "$output_directory/fault_times"
	if [[ $action == pause ]]; then
		kill -STOP "${server_pids[index]}"
		wait_for_seconds "$length"
		kill -CONT "${server_pids[index]}"
	elif [[ $action == cold ]]; then
		kill -KILL "${server_pids[@]}"
		wait "${server_pids[@]}" 2>/dev/null || true
		# With count=0, dd drops the whole file.
		find "$data_directory"/n[0-9]* -type f -print0 | xargs -0 -P 8 -I {} dd if={} iflag=nocache count=0 status=none
		wait_for_seconds "$length"
		for index in "${!server_pids[@]}"; do
			start_sensorlog_node "$index"
		done
	else
		kill -KILL "${server_pids[index]}"
		wait "${server_pids[index]}" 2>/dev/null || true
		[[ $action == kill ]] || rm -rf "$data_directory/n$((index + 1))"
		wait_for_seconds "$length"
		start_sensorlog_node "$index"
	fi
	echo "fault_end $EPOCHREALTIME" | tee -a "$output_directory/fault_times"
}

join_with_commas() {
	local IFS=,
	echo "$*"
}

pinning=()
[[ -z ${CLIENT_CPUS:-} ]] || pinning=(taskset -c "$CLIENT_CPUS")
if [[ -n ${HISTORY_END:-} ]]; then
	"${pinning[@]}" "$client" bench --url "$(join_with_commas "${server_urls[@]}")" --profile history --start "$HISTORY_END" \
		--backfill-concurrency 32 --quiet --no-check >"$output_directory/history.log" &
	client_pids=($!)
	wait "${client_pids[0]}" || fail "loading the history failed: $(<"$output_directory/history.log")"
	sed -n 's/^backfill/history /p' "$output_directory/history.log"
fi
"${pinning[@]}" "$client" bench --metrics-url "$(join_with_commas "${server_urls[@]}")" \
	--url "$(join_with_commas "${server_urls[@]:0:${WRITE_NODES:-${#server_urls[@]}}}")" \
	--json "$output_directory/summary.json" --time-series "$output_directory/series.csv" "${server_bench_flags[@]}" "$@" &
client_pids=($!)
fault_index=${#server_pids[@]}
IFS=, read -r -a faults <<<"${FAULT:-}"
for fault in "${faults[@]}"; do
	fault_index=$((fault_index - 1))
	inject_fault "$fault" "$fault_index"
done
[[ -z ${RESIZE:-} ]] || resize_cluster "${RESIZE%:*}" "${RESIZE#*:}"
status=0
wait "${client_pids[0]}" || status=$?
client_pids=()
for index in "${!server_pids[@]}"; do
	if ! kill -0 "${server_pids[index]}" 2>/dev/null; then
		echo "server $((index + 1)) exited during the run:" >&2
		tail -n 40 "$output_directory/server$((index + 1)).log" >&2
		status=1
	fi
done
stop_servers
du -scB1 "$data_directory"/n[0-9]* | tail -n 1 | cut -f 1 >"$output_directory/stored_bytes"
echo "stored          $(($(<"$output_directory/stored_bytes") >> 20)) MiB in all data directories, logs and unmerged files included"
exit "$status"
