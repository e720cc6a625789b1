#!/usr/bin/env bash
# Runs one node of a test cluster for a fixed time, injects its share of a seeded fault schedule,
# and samples its resource use. Every machine runs it with the same variables, apart from INDEX.
#
# Usage: test/soak/node.sh SERVER_COMMAND...
#
#   INDEX             position of this node in URLS, from 0
#   URLS              base URLs of all nodes, comma-separated
#   DATA_DIRECTORY    passed as --data-dir; the faults erase it
#   OUTPUT_DIRECTORY  receives server.log, faults.log and samples.csv
#   LAUNCH_TIME       Unix time at which the schedule begins
#   FAULT_SECONDS     length of the schedule
#   RUN_SECONDS       time from LAUNCH_TIME until the node stops
#   FAULT_PERIOD      seconds from one fault to the next (default: 100)
#   SEED              selects the faults and their nodes (default: 1)
set -uo pipefail
: "${INDEX:?}" "${URLS:?}" "${DATA_DIRECTORY:?}" "${OUTPUT_DIRECTORY:?}" "${LAUNCH_TIME:?}" "${FAULT_SECONDS:?}" "${RUN_SECONDS:?}"
period=${FAULT_PERIOD:-100}
server_command=("$@")
IFS=, read -r -a urls <<<"$URLS"
witness_directory=/dev/shm/sensorlog-soak-$LAUNCH_TIME-$INDEX
copy_directory=$DATA_DIRECTORY.copy
mkdir -p "$OUTPUT_DIRECTORY"

log_event() { echo "$((EPOCHSECONDS - LAUNCH_TIME)) $*" >>"$OUTPUT_DIRECTORY/faults.log"; }

start_server() {
	mkdir -p "$witness_directory"
	"${server_command[@]}" --data-dir "$DATA_DIRECTORY" --witness-dir "$witness_directory" >>"$OUTPUT_DIRECTORY/server.log" 2>&1 &
	server_pid=$!
}

# stop_server SIGNAL
stop_server() {
	kill "-$1" "$server_pid"
	wait "$server_pid" 2>/dev/null
}

# wait_until SECONDS_AFTER_LAUNCH restarts a server that exits by itself, and records that as a failure.
wait_until() {
	while ((EPOCHSECONDS < LAUNCH_TIME + $1)); do
		if ! kill -0 "$server_pid" 2>/dev/null; then
			wait "$server_pid"
			log_event "FAILURE: the server exited with status $?"
			start_server
		fi
		sleep 1
	done
}

sample_resources() {
	local metrics=process_resident_memory_bytes,go_goroutines,process_open_fds,process_cpu_seconds_total,sensorlog_segment_bytes,sensorlog_merge_backlog
	[[ -s $OUTPUT_DIRECTORY/samples.csv ]] || echo "second,wal_bytes,file_count,$metrics"
	while sleep 5; do
		curl -fs --max-time 2 "${urls[INDEX]}/metrics" | awk -v names="$metrics" \
			-v prefix="$((EPOCHSECONDS - LAUNCH_TIME)),$(du -sB1 "$DATA_DIRECTORY/replicas/wal" | cut -f 1),$(find "$DATA_DIRECTORY" -type f | wc -l)" '
			{ values[$1] = $2 }
			END { if (NR) { count = split(names, list, ","); for (i = 1; i <= count; i++) prefix = prefix "," values[list[i]]; print prefix } }'
	done 2>/dev/null
}

# A second disk must not lose data before the first is rebuilt.
is_cluster_intact() {
	local url
	for url in "${urls[@]}"; do
		curl -fs --max-time 2 -o /dev/null "$url/ready" || return 1
	done
	local status
	status=$(curl -fs --max-time 5 "${urls[INDEX]}/api/v1/cluster") && ! grep -qE '"(recovering|missing|damaged|down)"' <<<"$status"
}

# Segments and rollup files are immutable, so links suffice for them.
copy_disk() {
	kill -STOP "$server_pid"
	sleep 0.2
	cp -al "$DATA_DIRECTORY" "$copy_directory"
	(cd "$DATA_DIRECTORY" && find . -type f ! -name '*.segment' ! -name '*.rollup' -exec cp --parents --remove-destination -t "$copy_directory" {} +)
	kill -CONT "$server_pid"
	sync -f "$copy_directory" # Otherwise a power loss would damage the restored disk a second time.
}

# inject_fault KIND SECONDS
inject_fault() {
	case $1 in
	pause) kill -STOP "$server_pid" && sleep "$2" && kill -CONT "$server_pid" && return ;;
	kill) stop_server KILL ;;
	stop | clean-reboot)
		stop_server TERM || log_event "FAILURE: the server exited with status $? after SIGTERM"
		[[ $1 == stop ]] || rm -rf "$witness_directory"
		;;
	reboot) stop_server KILL; rm -rf "$witness_directory" ;;
	erase) stop_server KILL; rm -rf "$DATA_DIRECTORY" ;;
	roll-back) copy_disk; sleep "$2"; stop_server KILL; rm -rf "$DATA_DIRECTORY"; mv "$copy_directory" "$DATA_DIRECTORY" ;;
	esac
	[[ $1 == roll-back ]] || sleep "$2"
	start_server
}

rm -rf "$copy_directory"
start_server
sample_resources >>"$OUTPUT_DIRECTORY/samples.csv" &
sampler_pid=$!
trap 'kill "$sampler_pid"; stop_server KILL; rm -rf "$witness_directory"' EXIT
kinds=(pause pause kill kill stop clean-reboot reboot erase roll-back)
for ((second = period; second < FAULT_SECONDS; second += period)); do
	hash=$((0x$(sha256sum <<<"${SEED:-1} $second" | cut -c 1-12)))
	((hash % ${#urls[@]} == INDEX && EPOCHSECONDS <= LAUNCH_TIME + second)) || continue
	kind=${kinds[(hash >> 16) % ${#kinds[@]}]} length=$((1 + (hash >> 32) % (period * 6 / 10)))
	wait_until "$second"
	if [[ $kind =~ erase|roll-back ]] && ! is_cluster_intact; then
		log_event "skipped $kind, since the cluster is not intact"
		continue
	fi
	log_event "$kind for $length s"
	inject_fault "$kind" "$length"
done
wait_until "$RUN_SECONDS"
