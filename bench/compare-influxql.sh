#!/usr/bin/env bash
# Times Grafana's InfluxQL queries on two idle servers, alternately, and prints the median and the worst time in milliseconds.
#
# Usage: bench/compare-influxql.sh URL URL UNIX_SECONDS [NAME_PATTERN]
#
# In the database bench, both servers need the history profile up to UNIX_SECONDS, and the fleet profile for the 5 minutes
# after it. DAYS is the length of the history (default: 30). UNIQUE becomes a new condition in each request, so that no result is cached.
# With CACHED=1 it stays the same, as in a dashboard that refreshes.
set -euo pipefail
# shellcheck source=bench/query-timing.sh
source "$(dirname "$0")/query-timing.sh"
now=$3 days=${DAYS:-30}

format_parameter() { echo "q=${1//UNIQUE/\"unique\"::tag != \'${CACHED:-$RANDOM}\'}"; }

# compare_query NAME COUNT STATEMENT
compare_query() { compare_requests "$1" "$2" '/query?db=bench&epoch=ms' "$3"; }

# format_range START END prints the condition of a panel, with times in seconds from UNIX_SECONDS.
format_range() { echo "UNIQUE AND time >= $((now + $1))123ms AND time <= $((now + $2))123ms"; }

live=$(format_range 0 300) hour=$(format_range -3600 0) day=$(format_range -86400 0) all=$(format_range $((-days * 86400)) 0)
sensor='"turbine" =~ /^t00000$/' farm="\"farm\" = 'f000'"
compare_query variable 10 "SHOW TAG VALUES FROM turbine WITH KEY = turbine WHERE $farm"
compare_query stat-last 30 "SELECT last(power) FROM turbine WHERE $sensor AND $live"
compare_query turbine-last-all 10 "SELECT last(*) FROM turbine WHERE $sensor AND $live"
compare_query farm-last 10 "SELECT last(power), last(wind_speed) FROM turbine WHERE $farm AND $live GROUP BY turbine"
compare_query farm-live 10 "SELECT mean(power) FROM turbine WHERE $farm AND $live GROUP BY time(10s), turbine fill(null)"
compare_query fleet-live 10 "SELECT mean(power) FROM turbine WHERE $live GROUP BY time(10s) fill(null)"
compare_query sensor-raw-hour 10 "SELECT power, wind_speed FROM turbine WHERE $sensor AND $hour"
compare_query sensor-hour 30 "SELECT mean(power) FROM turbine WHERE $sensor AND $hour GROUP BY time(5s) fill(null)"
compare_query sensor-day 10 "SELECT mean(power), max(power) FROM turbine WHERE $sensor AND $day GROUP BY time(2m) fill(previous)"
compare_query sensor-rate-day 10 "SELECT derivative(mean(power), 1s) FROM turbine WHERE $sensor AND $day GROUP BY time(2m)"
compare_query sensor-all 1 "SELECT mean(power) FROM turbine WHERE $sensor AND $all GROUP BY time(1h) tz('Europe/Paris')"
compare_query sensor-peak 1 "SELECT max(power) FROM turbine WHERE $sensor AND $all"
compare_query sensor-p95-day 3 "SELECT percentile(power, 95) FROM turbine WHERE $sensor AND $day GROUP BY time(10m)"
compare_query sensor-where-day 3 "SELECT mean(power) FROM turbine WHERE $sensor AND wind_speed > 5 AND $day GROUP BY time(10m)"
compare_query sensor-where-all 1 "SELECT mean(power) FROM turbine WHERE $sensor AND wind_speed > 5 AND $all GROUP BY time(1h)"
compare_query farm-all 1 "SELECT mean(power) FROM turbine WHERE $farm AND $all GROUP BY time(6h), turbine"
compare_query fleet-all 1 "SELECT mean(wind_speed) FROM turbine WHERE $all GROUP BY time(1d), farm"
compare_query fleet-median 1 "SELECT median(wind_speed) FROM turbine WHERE $day GROUP BY time(1h)"
compare_query fleet-sum-day 1 "SELECT sum(mean) FROM (SELECT mean(power) FROM turbine WHERE $day GROUP BY time(10m), turbine) WHERE $day GROUP BY time(10m)"
compare_query fleet-top 1 "SELECT top(mean, turbine, 20) FROM (SELECT mean(power) FROM turbine WHERE $day GROUP BY turbine)"
