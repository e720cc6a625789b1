#!/usr/bin/env bash
# Measures the main number: 10 minutes of open-loop load with 1,000 dashboards, merges running, and the data check.
#
# Usage: bench/main-number.sh 'sensorlog[=BINARY] [SERVER_FLAG...]' [BENCH_FLAG...]
#
#   PRELOAD_MINUTES  of live data that precede the warm-up (default: 30)
#   HISTORY          0 omits the year of history, without which the year-long queries find little (default: 1)
#
# The environment variables of run.sh apply.
set -euo pipefail
# shellcheck source=bench/servers.sh
source "$(dirname "$0")/servers.sh"
[[ ${1:--} != -* ]] || exit_with_usage
preload_minutes=${PRELOAD_MINUTES:-30}
if [[ ${HISTORY:-1} != 0 ]]; then
	HISTORY_END=$(date -u -d "$((preload_minutes + 1)) minutes ago" +%FT%TZ)
	export HISTORY_END
fi
exec "$(dirname "$0")/run.sh" "$1" --preload "${preload_minutes}m" --warm-up 30s --duration 10m --dashboards 1000 "${@:2}"
