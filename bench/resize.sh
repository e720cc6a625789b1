# shellcheck shell=bash
# shellcheck disable=SC2154 # run.sh and servers.sh set the variables.
# Grows, shrinks and restarts a cluster under load. Sourced by run.sh.

# wait_until_settled COUNT returns once that many nodes have had only current replicas and no move for 3 s.
wait_until_settled() {
	local settled_count=0
	while ((settled_count < 3)); do
		kill -0 "${client_pids[0]}" 2>/dev/null || fail "the load ended before the cluster of $1 nodes had settled; raise --duration"
		sleep 1
		settled_count=$((settled_count + 1))
		curl -fs --max-time 5 "${server_urls[0]}/api/v1/cluster" | jq -e --argjson count "$1" '(.nodes | length == $count and all(.state == "up")) and
			(.shards | all(.moving_to == null and (.replicas | length == 3 and all(.state == "leader" or .state == "follower"))))' >/dev/null || settled_count=0
	done
}

# report_phase NAME START prints the load's figures since the Unix time START.
report_phase() {
	awk -F , -v name="$1" -v start="$2" 'NR > 1 && $2 > start {
		seconds++; p99_sum += $5; unavailable += $10; errors += $11
		if ($5 > worst_p99) worst_p99 = $5
		if ($6 > worst) worst = $6
	}
	END { printf "%-15s %d s; p99 per second: mean %d ms, worst %d ms; worst acknowledgment %d ms; %d attempts with 503, %d other errors\n",
		name, seconds, p99_sum / seconds, worst_p99, worst, unavailable, errors }' "$output_directory/series.csv"
}

# resize_cluster COUNT AT
resize_cluster() {
	local index start=$((EPOCHSECONDS + $2 / 2))
	wait_for_seconds "$2"
	report_phase before "$start"
	start=$EPOCHSECONDS
	for ((index = node_count; index < $1; index++)); do
		require_free_ports $((port_base + 2 * index)) $((port_base + 2 * index + 1))
		start_sensorlog_node "$index"
	done
	wait_until_settled "$1"
	report_phase growing "$start"
	start=$EPOCHSECONDS
	for ((index = node_count; index < $1; index++)); do
		"$client" node remove "n$((index + 1))" --url "${server_urls[0]}" >/dev/null
	done
	wait_until_settled "$node_count"
	for ((index = node_count; index < $1; index++)); do
		wait "${server_pids[index]}"
		unset "server_pids[index]" "server_urls[index]"
	done
	report_phase shrinking "$start"
	start=$EPOCHSECONDS
	for index in "${!server_pids[@]}"; do
		kill -TERM "${server_pids[index]}"
		wait "${server_pids[index]}"
		start_sensorlog_node "$index"
		wait_until_settled "$node_count"
	done
	report_phase restarting "$start"
	echo "moves           $(cat "$output_directory"/server*.log | grep -c 'group changed') group changes"
}
