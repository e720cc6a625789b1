#!/usr/bin/env bash
# Runs the third of three nodes behind a link of its own, degrades that link under load, and prints the write latency.
# It needs root, for two network namespaces. Nothing else can reach them, so the nodes run without TLS.
#
# Usage: bench/network-fault.sh BINARY cut|MEGABITS [BENCH_FLAG...]
#
#   cut       drops every packet for 3 s
#   MEGABITS  pauses the node for 20 s, and limits the link to that rate from then on
#
#   SHARDS    shard count (default: 120)
#   CLIENT, SERVER_CPUS, CLIENT_CPUS and DATA_ROOT are as in run.sh.
set -euo pipefail
binary=${1:?usage: network-fault.sh BINARY cut|MEGABITS [BENCH_FLAG...]}
fault=${2:?usage: network-fault.sh BINARY cut|MEGABITS [BENCH_FLAG...]}
all_cpus=0-$(($(nproc --all) - 1))
read -r -a server_cpus <<<"${SERVER_CPUS:-}"
directory=$(mktemp -d -p "${DATA_ROOT:-/var/tmp}")
witness_directory=$(mktemp -d -p /dev/shm)
near=sensorlog-near-$$
far=sensorlog-far-$$
pids=()
clean_up() {
	kill -KILL "${pids[@]}" 2>/dev/null || true
	wait 2>/dev/null
	ip netns delete "$near" || true
	ip netns delete "$far" || true
	rm -rf "$directory" "$witness_directory"
}
trap clean_up EXIT

ip netns add "$near"
ip netns add "$far"
ip link add name veth0 netns "$near" type veth peer name veth0 netns "$far"
ip -n "$near" address add 10.0.0.1/24 dev veth0
ip -n "$far" address add 10.0.0.2/24 dev veth0
for namespace in "$near" "$far"; do
	ip -n "$namespace" link set lo up
	ip -n "$namespace" link set veth0 up
done

set_link() {
	tc -n "$near" qdisc replace dev veth0 root "$@"
	tc -n "$far" qdisc replace dev veth0 root "$@"
}

namespaces=("$near" "$near" "$far")
hosts=(10.0.0.1 10.0.0.1 10.0.0.2)
for index in 0 1 2; do
	ip netns exec "${namespaces[index]}" taskset -c "${server_cpus[index]:-$all_cpus}" "$binary" server --name "n$((index + 1))" --insecure \
		--data-dir "$directory/n$index" --witness-dir "$witness_directory" --memory-limit 4GiB --shards "${SHARDS:-120}" \
		--seeds 10.0.0.1:9090,10.0.0.1:9091,10.0.0.2:9092 --http-address "${hosts[index]}:808$index" --peer-address "${hosts[index]}:909$index" \
		2>"$directory/server$index.log" &
	pids+=($!)
done
ip netns exec "$near" curl --silent --fail --retry 30 --retry-delay 1 --retry-all-errors --output /dev/null http://10.0.0.1:8080/ready

fault_second=20
duration=$([[ $fault == cut ]] && echo 16 || echo 80)
ip netns exec "$near" taskset -c "${CLIENT_CPUS:-$all_cpus}" "${CLIENT:-$binary}" bench --url http://10.0.0.1:8080,http://10.0.0.1:8081 \
	--quiet --no-check --warm-up 10s --duration "${duration}s" --time-series "$directory/series.csv" "${@:3}" >"$directory/bench.log" &
pids+=($!)
sleep "$fault_second"
if [[ $fault == cut ]]; then
	set_link pfifo limit 0
	sleep 3
	set_link pfifo limit 1000
else
	kill -STOP "${pids[2]}"
	set_link tbf rate "${fault}mbit" burst 64k latency 50ms
	sleep 20
	kill -CONT "${pids[2]}"
fi
wait "${pids[3]}"
grep '^failed' "$directory/bench.log" | cut -c 1-100 || true
awk -F , -v fault_second="$fault_second" '
function maximum(a, b) { return a > b ? a : b }
NR == 1 { for (i = 1; i <= NF; i++) column[$i] = i; next }
$1 > fault_second - 9 && $1 < fault_second - 1 { p99_sum += $column["live_p99_ms"]; second_count++ }
$1 >= fault_second - 1 && $1 < fault_second + 3.5 { worst = maximum(worst, $column["live_max_ms"]) }
$1 >= fault_second + 3.5 { p99_worst = maximum(p99_worst, $column["live_p99_ms"]) }
END { printf "worst acknowledgment at the fault %d ms; p99 per second: %d ms before, at most %d ms afterwards\n", worst, p99_sum / second_count, p99_worst }
' "$directory/series.csv"
ip netns exec "$near" "$binary" status --url http://10.0.0.1:8080 | grep -E '^(NAME|n[123]) '
