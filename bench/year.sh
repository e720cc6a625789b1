#!/usr/bin/env bash
# Loads the shard profile into one shard of one node, and times first long queries beside live ingest, cold and warm.
#
# Usage: bench/year.sh 'KIND[=BINARY] [SERVER_FLAG...]'
#
#   KIND            sensorlog or victoria-metrics
#   CLIENT          sensorlog binary that generates the load (default: built from this tree)
#   DAYS            default: 365
#   RATE_DIVISOR    default: 1200. Segments shrink alike, so their number is that of the real rates
#   RECENT          first writes this much full-rate data, such as 55m, which no rollup covers yet. Needs RATE_DIVISOR=1
#   ROUNDS          default: 3
#   DATA_DIRECTORY  keeps the data for further runs, which then skip the load. A year takes 13 GB
#
# SERVER_CPUS, CLIENT_CPUS and PORT_BASE are those of run.sh. Each cold query follows a restart with no data file in the
# page cache. Each query has a new selector, so that no result is cached.
set -euo pipefail
# shellcheck source=bench/servers.sh
source "$(dirname "$0")/servers.sh"

set_up_benchmark 'sensorlog|victoria-metrics' "${1:-}"
days=${DAYS:-365} divisor=${RATE_DIVISOR:-1200} NODES=1
data_directory=${DATA_DIRECTORY:-$work_directory/data}
[[ $kind != sensorlog ]] || server_flags+=(--shards 1 --scale-down "$divisor")

# start_client BENCH_FLAG...
start_client() {
	local pinning=()
	[[ -z ${CLIENT_CPUS:-} ]] || pinning=(taskset -c "$CLIENT_CPUS")
	"${pinning[@]}" "$client" bench --url "${server_urls[0]}" --turbines 250 --no-check --no-replica-lag --quiet --warm-up 0s "$@" \
		>"$output_directory/client.log" 2>&1 &
	client_pids=($!)
}

read_counter() { awk -v name="$1:" '$1 == name { print $2 }' "/proc/${server_pids[0]}/io"; }

count_open_files() { find "/proc/${server_pids[0]}/fd" -lname '*.rollup' -o -lname '*.segment' | wc -l; }

load_history() {
	local measured_flags=("${server_flags[@]}") written_bytes=
	# At the real rates, a full segment holds 256 memtables of 8 MiB. Scaled down, one flush writes it.
	[[ $kind != sensorlog ]] || ((divisor == 1)) || server_flags+=(--seal-size "$((256 * (8 << 20) / divisor))")
	"start_${kind//-/_}"
	start_client --profile shard --history-days "$days" --rate-divisor "$divisor" --backfill-concurrency 12
	wait "${client_pids[0]}" || fail "loading the history failed: $(<"$output_directory/client.log")"
	client_pids=()
	sed -n 's/^backfill/history /p' "$output_directory/client.log"
	until [[ $written_bytes == "$(du -sm "$data_directory")" ]]; do # Merges and rollups finish.
		written_bytes=$(du -sm "$data_directory")
		sleep 20
	done
	stop_servers
	server_flags=("${measured_flags[@]}")
}

# time_query ENDPOINT PARAMETER... prints the milliseconds of the answer and the bytes that the server read meanwhile.
time_query() {
	local url=${server_urls[0]}/api/v1/$1 parameter arguments=() read_bytes seconds
	shift
	for parameter; do
		arguments+=(--data-urlencode "${parameter/UNIQUE/unique!=\"$RANDOM\"}")
	done
	read_bytes=$(read_counter rchar)
	seconds=$(curl -fsSG --max-time 300 -o "$output_directory/answer" -w '%{time_total}' "$url" "${arguments[@]}")
	grep -qE '"(timestamps|values)"' "$output_directory/answer" || fail "the answer to $* is empty"
	echo "$(awk "BEGIN { print $seconds * 1000 }") $(($(read_counter rchar) - read_bytes))"
}

# measure_query NAME ENDPOINT PARAMETER...
measure_query() {
	local name=$1 file_count disk_bytes cold warm
	shift
	sync -f "$data_directory"
	find "$data_directory" -type f -print0 | xargs -0 -P 4 -I{} dd if={} iflag=nocache count=0 status=none
	"start_${kind//-/_}"
	start_client --profile fleet --duration 10m
	sleep 1
	file_count=$(count_open_files) disk_bytes=$(read_counter read_bytes)
	cold=$(time_query "$@")
	file_count=$(($(count_open_files) - file_count)) disk_bytes=$(($(read_counter read_bytes) - disk_bytes))
	warm=$(for _ in {1..9}; do time_query "$@"; done)
	printf '%-19s %9.1f %9.1f %9.1f %9d %9d %6d\n' "$name" "${cold% *}" "$(sort -n <<<"$warm" | awk 'NR == 5 { print $1 }')" \
		"$(sort -n <<<"$warm" | awk 'END { print $1 }')" $((disk_bytes >> 10)) "$(sort -nk2 <<<"$warm" | awk 'NR == 1 { print int($2 / 1024) }')" "$file_count"
	stop_clients
	stop_servers
}

[[ -d $data_directory/n1 ]] || load_history
if [[ -n ${RECENT:-} ]]; then
	"start_${kind//-/_}"
	start_client --profile fleet --preload "$RECENT" --duration 1s
	wait "${client_pids[0]}" || fail "loading the recent data failed: $(<"$output_directory/client.log")"
	sleep 10
	stop_servers
fi
for suffix in segment rollup; do
	find "$data_directory" -name "*.$suffix" -printf '%s\n' | awk -v name=$suffix '{ sum += $1 } END { print name " files: " NR ", " int(sum / 1e6) " MB" }'
done
end=$(($(date +%s) / 86400 * 86400))
native=("start=$((end - (days - 1) * 86400))") promql=("start=$((end - (days - 1) * 86400))" "end=$((end + 86400))" step=1d)
farm='turbine=~"t000[0-9][0-9]",UNIQUE' monthly=(step=month time_zone=Europe/Paris group_by=)
printf '%-19s %9s %9s %9s %9s %9s %6s\n' query cold_ms warm_ms worst_ms disk_KiB read_KiB files
for _ in $(seq "${ROUNDS:-3}"); do
	if [[ $kind == sensorlog ]]; then
		measure_query sensor aggregate 'match[]=wind_speed{turbine="t00000",UNIQUE}' "${native[@]}" step=1d
		measure_query turbine aggregate 'match[]={turbine="t00000",UNIQUE}' "${native[@]}" step=1d
		measure_query shard-mean aggregate 'match[]=wind_speed{UNIQUE}' "${native[@]}" step=1d functions=mean group_by=
		measure_query shard-mean-off-grid aggregate 'match[]=wind_speed{UNIQUE}' "start=now-$((days - 1))d" step=1d functions=mean group_by=
		measure_query farm-energy aggregate "match[]=power{$farm}" "${native[@]}" "${monthly[@]}" functions=integral,coverage "max_gap=$((10 * divisor))m"
		measure_query farm-direction aggregate "match[]={__name__=~\".*wind_direction\",$farm}" "${native[@]}" "${monthly[@]}" functions=circular_mean
	fi
	measure_query promql-sensor query_range 'query=avg_over_time(wind_speed{turbine="t00000",UNIQUE}[1d])' "${promql[@]}"
	# The name must survive the function, or else the series would be equal.
	if [[ $kind == sensorlog ]]; then
		# shellcheck disable=SC2016 # $1 belongs to PromQL.
		turbine_query='label_replace(avg_over_time({turbine="t00000",UNIQUE}[1d]), "sensor", "$1", "__name__", "(.+)")'
	else
		turbine_query='avg_over_time({turbine="t00000",UNIQUE}[1d]) keep_metric_names'
	fi
	measure_query promql-turbine query_range "query=$turbine_query" "${promql[@]}"
	measure_query promql-shard-mean query_range 'query=avg(avg_over_time(wind_speed{UNIQUE}[1d]))' "${promql[@]}"
done
