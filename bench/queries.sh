#!/usr/bin/env bash
# Loads a year of history and the last minutes of the fleet, and then times dashboards during ingest, cold and warm.
#
# Usage: bench/queries.sh 'sensorlog[=BINARY] [SERVER_FLAG...]'
#
#   CLIENT            sensorlog binary that generates the load (default: built from this tree)
#   OUTPUT_DIRECTORY  keeps each phase's summary, and the server logs
#   TURBINES          default: 30000
#   DASHBOARDS        default: 1000
#   APIS              default: "native promql"
#   ROUNDS            default: 3
#   SECONDS_PER_PHASE default: 30. A warm phase lasts twice as long
#
# NODES, SERVER_CPUS, PORT_BASE and DATA_ROOT are those of run.sh. A cold phase starts with restarted nodes whose files
# are not in the page cache. The last phase adds six clients that repeat heavy queries.
set -euo pipefail
# shellcheck source=bench/servers.sh
source "$(dirname "$0")/servers.sh"

set_up_benchmark sensorlog "${1:-}"
turbines=${TURBINES:-30000} dashboards=${DASHBOARDS:-1000} phase_seconds=${SECONDS_PER_PHASE:-30}

# start_phase NAME BENCH_FLAG...
start_phase() {
	local name=$1 IFS=,
	shift
	"$client" bench --url "${server_urls[*]}" --turbines "$turbines" --no-check --quiet --json "$output_directory/$name.json" "$@" \
		>"$output_directory/$name.log" 2>&1 &
	client_pids+=($!)
}

# finish_phases NAME... waits for the clients, and prints p50 and p99 in milliseconds.
finish_phases() {
	local pid name
	for pid in "${client_pids[@]}"; do
		wait "$pid" || echo "a client of $* failed; see its log" >&2
	done
	client_pids=()
	for name; do
		jq -r --arg name "$name" 'def format: "\(.latency.p50_ms * 10 | round / 10)/\(.latency.p99_ms * 10 | round / 10)";
			"\($name), \(.seconds | round) s: writes \(.live | format)" + ((.queries // {}) | to_entries |
			map(", \(.key) \(.value | format)" + if .value.errors > 0 then " (\(.value.errors) failed)" else "" end) | join(""))' "$output_directory/$name.json"
	done
}

restart_cold() {
	stop_servers
	sync -f "$data_directory"
	find "$data_directory" \( -name '*.segment' -o -name '*.rollup' \) -exec dd if={} iflag=nocache count=0 status=none \;
	start_sensorlog
}

# repeat_query SECONDS ENDPOINT PARAMETER... prints the status and duration of each answer. Each has a new
# selector in place of UNIQUE, so that no result is cached.
repeat_query() {
	local deadline=$((SECONDS + $1)) url=${server_urls[RANDOM % ${#server_urls[@]}]}/api/v1/$2 parameter arguments
	shift 2
	while ((SECONDS < deadline)); do
		arguments=()
		for parameter; do
			arguments+=(--data-urlencode "${parameter/UNIQUE/unique!=\"$RANDOM\"}")
		done
		curl -sG --max-time 120 -o /dev/null -w '%{http_code} %{time_total}\n' "$url" "${arguments[@]}" || true
	done
}

start_sensorlog
start_phase history --profile history --backfill-concurrency 32 --warm-up 0s --start "$(date -u -d '-1 hour' +%FT%TZ)"
wait "${client_pids[0]}"
client_pids=()
sed -n 's/^backfill/history /p' "$output_directory/history.log"
# A full hour of the whole fleet would take 15 GB per node, so only a thirtieth of the farms get one.
subset=(--partitions 30 --partition 1)
start_phase subset "${subset[@]}" --preload 1h --warm-up 0s --duration 1s
finish_phases subset
start_phase fleet --preload 5m --warm-up 0s --duration 1s
finish_phases fleet

for round in $(seq "${ROUNDS:-3}"); do
	for api in ${APIS:-native promql}; do
		restart_cold
		start_phase "$api-cold-$round" --dashboards "$dashboards" --query-api "$api" --warm-up 0s --duration "${phase_seconds}s"
		finish_phases "$api-cold-$round"
		warm=(--query-api "$api" --warm-up 5s --duration "$((2 * phase_seconds))s")
		start_phase "$api-warm-$round" --dashboards "$dashboards" "${warm[@]}"
		start_phase "$api-full-hour-$round" --dashboards 20 "${warm[@]}" "${subset[@]}" --no-write --query-mix sensor-hour=1
		finish_phases "$api-warm-$round" "$api-full-hour-$round"
	done
done

end=$(($(date +%s) / 86400 * 86400)) start=$((end - 364 * 86400))
start_phase with-scans --dashboards "$dashboards" --warm-up 5s --duration "$((2 * phase_seconds))s"
for copy in 1 2; do
	seconds=$((2 * phase_seconds + 5))
	repeat_query "$seconds" aggregate 'match[]=wind_speed{UNIQUE}' "start=$start" step=1d group_by= >"$output_directory/scan-aggregate-$copy.log" &
	client_pids+=($!)
	repeat_query "$seconds" query_range 'query=topk(5, avg_over_time(wind_speed{turbine=~"t0[01].*"}[1d]))' "start=$start" "end=$end" step=1d \
		>"$output_directory/scan-promql-$copy.log" &
	client_pids+=($!)
	repeat_query "$seconds" readings 'match[]=wind_speed{turbine="t00000"}' "start=$((end - 7 * 86400))" format=parquet >"$output_directory/scan-export-$copy.log" &
	client_pids+=($!)
done
finish_phases with-scans
