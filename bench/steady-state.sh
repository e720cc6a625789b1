#!/usr/bin/env bash
# Measures the main number with the work that only hours of data cause: rollups, dense merges and a sensor's full hour.
# A twentieth of the farms runs twenty times as fast on a twentieth of the shards, so 10 minutes cover a whole merge cycle.
#
# Usage: bench/steady-state.sh 'sensorlog[=BINARY] [SERVER_FLAG...]' [BENCH_FLAG...]
#
#   SPEEDUP  a divisor of 120; 1 is the whole fleet in real time, which needs hours and 400 GB (default: 20)
#   PRELOAD  data that precedes the warm-up (default: 4h)
#
# The environment variables of run.sh apply.
set -euo pipefail
# shellcheck source=bench/servers.sh
source "$(dirname "$0")/servers.sh"
[[ ${1:--} != -* ]] || exit_with_usage
speedup=${SPEEDUP:-20}
exec "$(dirname "$0")/run.sh" "$1 --shards $((120 / speedup))" --speedup "$speedup" --preload "${PRELOAD:-4h}" \
	--warm-up 30s --duration "$((200 / speedup))m" --dashboards 1000 "${@:2}"
