#!/usr/bin/env bash
# Runs each case with both hash keys and two group sizes, on an empty cluster, and prints one line per run.
#
# Usage: bench/locality.sh [CASE...]
#
#   fleet       the default fleet; its first seconds are those of an empty cluster
#   backlog     one farm uploads two hours
#   vibration   40 heavy turbines
#   growth      a farm of 145 turbines sends ten times its rate, after its assignment
#   large-farm  10,000 turbines, of which 1,000 are in one farm
#   small-fleet 2,000 turbines at the rate of 30,000
#
# NODES (default: 24) get one core each, and the load generator gets the rest. bench/run.sh has the other variables.
set -euo pipefail
# shellcheck source=bench/servers.sh
source "$(dirname "$0")/servers.sh"
create_directories
export CLIENT=$client
export NODES=${NODES:-24} PORT_BASE=${PORT_BASE:-18086} OUTPUT_DIRECTORY=$work_directory
export SERVER_CPUS=${SERVER_CPUS:-$(seq -s ' ' 0 $((NODES - 1)))} CLIENT_CPUS=${CLIENT_CPUS:-$NODES-$(($(nproc) - 1))}

declare -A case_flags=(
	[fleet]="" [backlog]="--profile reconnect --backlog-farms 1 --backlog 2h" [vibration]="--profile vibration"
	[growth]="--no-check" [large-farm]="--turbines 10000 --rate 4e6" [small-fleet]="--turbines 2000 --rate 4e6"
)

# send_growth adds nine times the rate of one farm, once the fleet has run for a while.
send_growth() {
	until grep -q '^ *3\.0 s' "$work_directory/progress"; do sleep 0.1; done
	taskset -c "$CLIENT_CPUS" "$CLIENT" bench --url "http://127.0.0.1:$PORT_BASE" --partitions 1000 --partition 3 --rate 37e6 \
		--warm-up 0s --duration "${DURATION:-8s}" --no-check --quiet >/dev/null
}

(($# > 0)) || set -- fleet backlog vibration growth large-farm small-fleet
for name; do
	for layout in --locality-key= --shard-key=farm --group-size=112 --group-size=56; do
		: >"$work_directory/progress"
		growth_pid=
		if [[ $name == growth ]]; then
			send_growth &
			growth_pid=$!
		fi
		# shellcheck disable=SC2086 # The flags are several words.
		"$repository/bench/run.sh" "sensorlog --memory-limit 3GiB $layout" --warm-up 4s --duration "${DURATION:-8s}" ${case_flags[$name]} \
			>"$work_directory/report" 2>"$work_directory/progress" || echo "$name $layout FAILED: $(tail -n 2 "$work_directory/report")"
		if [[ -n $growth_pid ]]; then
			kill "$growth_pid" 2>/dev/null || true
			wait "$growth_pid" || true
		fi
		printf '%s %s: ' "$name" "$layout"
		jq -j '"\(.live.readings_per_second / 1e4 | round / 100) M/s, p50 \(.live.latency.p50_ms | round) p99 \(.live.latency.p99_ms | round) ms, "
			+ "\(.readings_per_cpu_second / 1e4 | round / 100) M/CPU s, 503s \(.totals.unavailable), "' "$work_directory/summary.json"
		awk -F, 'NR == 1 { for (i = 1; i <= NF; i++) if ($i ~ /_cpu_seconds$/) columns[i] = 1; next }
			NR <= 4 { first = first sprintf(" %.0f", $5) }
			$7 > 0 { backlog += $7; drained = $1 }
			NR > 5 { for (i in columns) cpu[i] += $i; end = $1 }
			END {
				for (i in cpu) if (cpu[i] > busiest) busiest = cpu[i]
				printf "busiest %.0f%%, first p99s%s", 100 * busiest / (end - 4), first
				if (backlog) printf ", backlog %.0f M in %.0f s", backlog / 1e6, drained
				print ""
			}' "$work_directory/series.csv"
	done
done
