# shellcheck shell=bash
# Starts and stops the servers under test, on loopback. A script sources it, and then calls set_up_benchmark.

repository=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
client_pids=()
port_base=${PORT_BASE:-18086}
read -r -a server_cpus <<<"${SERVER_CPUS:-}"
server_pids=()
server_urls=()
server_bench_flags=()
scheme=http
curl_flags=()

fail() {
	echo "${0##*/}: $*" >&2
	exit 1
}

# exit_with_usage prints the comment at the top of the script.
exit_with_usage() {
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
}

stop_clients() {
	((${#client_pids[@]} == 0)) || { kill "${client_pids[@]}" && wait "${client_pids[@]}"; } 2>/dev/null || true
	client_pids=()
}

clean_up() {
	trap '' INT TERM HUP PIPE # A second signal must not leave servers or data behind.
	stop_clients
	stop_servers
	rm -rf "$work_directory" "$witness_directory"
}

# create_directories creates the temporary directories, and builds the load generator unless CLIENT names one.
create_directories() {
	work_directory=$(mktemp -d "${DATA_ROOT:-/var/tmp}/sensorlog-bench.XXXXXX")
	witness_directory=$(mktemp -d /dev/shm/sensorlog-bench.XXXXXX)
	trap clean_up EXIT
	data_directory=$work_directory
	output_directory=${OUTPUT_DIRECTORY:-$work_directory}
	mkdir -p "$output_directory"
	client=${CLIENT:-$work_directory/sensorlog}
	[[ -n ${CLIENT:-} ]] || go build -C "$repository" -o "$client" ./cmd/sensorlog
}

# set_up_benchmark KIND_PATTERN 'KIND[=BINARY] [SERVER_FLAG...]' sets kind, server_binary and server_flags.
set_up_benchmark() {
	[[ ${2:--} != -* ]] || exit_with_usage
	local server flags
	read -r server flags <<<"$2"
	read -r -a server_flags <<<"$flags"
	kind=${server%%=*}
	[[ $kind =~ ^($1)$ ]] || fail "server kind is '$kind', expected ${1//|/ or }"
	create_directories
	case $server in
	*=*) server_binary=${server#*=} ;;
	sensorlog) server_binary=$client ;;
	influxdb) server_binary=influxd ;;
	*) server_binary=$server ;;
	esac
}

# require_free_ports PORT... keeps the load away from a server that this script did not start.
require_free_ports() {
	local port
	for port; do
		if (: <>"/dev/tcp/127.0.0.1/$port") 2>/dev/null; then
			fail "port $port is in use; set PORT_BASE"
		fi
	done
}

# start_process INDEX ARGUMENT... starts server_binary, pinned to word INDEX of SERVER_CPUS.
start_process() {
	local index=$1 pinning=()
	shift
	[[ -z ${server_cpus[index]:-} ]] || pinning=(taskset -c "${server_cpus[index]}")
	"${pinning[@]}" "$server_binary" "$@" "${server_flags[@]}" >>"$output_directory/server$((index + 1)).log" 2>&1 &
	server_pids[index]=$!
	server_urls[index]=$scheme://127.0.0.1:$((port_base + index))
}

# wait_until_ready PATH waits up to 60 s for a 2xx answer from every server.
wait_until_ready() {
	local index deadline=$((SECONDS + 60))
	for index in "${!server_pids[@]}"; do
		until curl "${curl_flags[@]}" -fs --max-time 2 -o /dev/null "${server_urls[index]}$1"; do
			if ! kill -0 "${server_pids[index]}" 2>/dev/null || ((SECONDS > deadline)); then
				tail "$output_directory/server$((index + 1)).log" >&2
				fail "server $((index + 1)) did not become ready"
			fi
			sleep 0.2
		done
	done
}

# start_sensorlog_node INDEX also restarts a node.
start_sensorlog_node() {
	local index seeds=
	for ((index = 0; index < node_count; index++)); do
		seeds+=,127.0.0.1:$((port_base + node_count + index))
	done
	# Nodes beyond the seeds take the ports after the seeds'.
	local http_port=$((port_base + $1)) peer_port=$((port_base + node_count + $1))
	(($1 < node_count)) || http_port=$((port_base + 2 * $1)) peer_port=$((port_base + 2 * $1 + 1))
	start_process "$1" server --name "n$(($1 + 1))" --data-dir "$data_directory/n$(($1 + 1))" --seeds "${seeds#,}" \
		--witness-dir "$witness_directory" \
		--http-address "127.0.0.1:$http_port" --peer-address "127.0.0.1:$peer_port"
	server_urls[$1]=$scheme://127.0.0.1:$http_port
}

start_sensorlog() {
	local node
	node_count=${NODES:-3}
	local tls_directory=$data_directory/certificates/localhost
	if [[ ${TLS:-} == 1 ]]; then
		"$server_binary" certificates --output-dir "${tls_directory%/*}" localhost >/dev/null
		scheme=https
		server_flags+=(--tls-dir "$tls_directory")
		curl_flags=(--cacert "$tls_directory/ca.pem")
	fi
	for ((node = 0; node < node_count; node++)); do
		require_free_ports $((port_base + node)) $((port_base + node_count + node))
		start_sensorlog_node "$node"
	done
	wait_until_ready /ready
	if [[ $scheme == https ]]; then
		SENSORLOG_TOKEN=$("$server_binary" token create --role read,write --url "${server_urls[0]}" --tls-dir "$tls_directory")
		export SENSORLOG_TOKEN SENSORLOG_CA_FILE=$tls_directory/ca.pem
	fi
}

start_victoria_metrics() {
	require_free_ports "$port_base"
	start_process 0 -httpListenAddr "127.0.0.1:$port_base" -storageDataPath "$data_directory/n1" -retentionPeriod 24 \
		-influxSkipMeasurement -influx.maxLineSize 1MiB -search.disableCache -search.latencyOffset 1ms
	wait_until_ready /health
	server_bench_flags=(--no-check --no-replica-lag --query-api promql --server-pids "${server_pids[0]}")
}

start_influxdb() {
	require_free_ports "$port_base" $((port_base + 1))
	cat >"$output_directory/influxdb.conf" <<-EOF
		reporting-disabled = true
		bind-address = "127.0.0.1:$((port_base + 1))"
		[meta]
		dir = "$data_directory/n1/meta"
		[data]
		dir = "$data_directory/n1/data"
		wal-dir = "$data_directory/n1/wal"
		cache-max-memory-size = "8g"
		max-series-per-database = 0
		max-values-per-tag = 0
		[monitor]
		store-enabled = false
		[http]
		bind-address = "127.0.0.1:$port_base"
		log-enabled = false
		max-body-size = 0
	EOF
	start_process 0 run -config "$output_directory/influxdb.conf"
	wait_until_ready /ping
	curl -fsS -o /dev/null "${server_urls[0]}/query" --data-urlencode 'q=CREATE DATABASE bench'
	server_bench_flags=(--no-check --no-replica-lag --bucket bench --server-pids "${server_pids[0]}")
}

# stop_servers allows 30 s for a clean shutdown.
stop_servers() {
	local pid deadline=$((SECONDS + 30))
	for pid in "${server_pids[@]}"; do
		kill -TERM "$pid" 2>/dev/null && kill -CONT "$pid" 2>/dev/null || true
	done
	for pid in "${server_pids[@]}"; do
		while kill -0 "$pid" 2>/dev/null; do
			((SECONDS <= deadline)) || kill -KILL "$pid"
			sleep 0.1
		done
	done
	server_pids=()
}
