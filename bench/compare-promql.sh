#!/usr/bin/env bash
# Times the same PromQL queries on two idle servers, alternately, and prints the median and the worst time in milliseconds.
#
# Usage: bench/compare-promql.sh URL URL UNIX_SECONDS [NAME_PATTERN]
#
# Both servers need the history profile up to UNIX_SECONDS, and the fleet profile before it. HOUR_TURBINE is a
# turbine with a full hour (default: t00007). UNIQUE becomes a new matcher in each request, so that no result is cached.
set -euo pipefail
# shellcheck source=bench/query-timing.sh
source "$(dirname "$0")/query-timing.sh"
now=$3
day=86400
end=$(((now / day + 1) * day))
instant="query?time=$now"
year="query_range?start=$((end - 364 * day))&end=$end&step=$day"
month="query_range?start=$((end - 30 * day))&end=$end&step=3600"

format_parameter() { echo "query=${1/UNIQUE/unique!=\"$RANDOM\"}"; }

# compare_query NAME COUNT PATH EXPRESSION
compare_query() { compare_requests "$1" "$2" "/api/v1/$3" "$4"; }

sensor='wind_speed{turbine="t00000",UNIQUE}' turbine=${HOUR_TURBINE:-t00007}
compare_query turbine-latest 100 "$instant" "{turbine=\"$turbine\"}"
compare_query farm-latest 10 "$instant" '{farm="f001"}'
compare_query sensor-hour 100 "$instant" "wind_speed{turbine=\"$turbine\"}[1h]"
compare_query fleet-mean 3 "$instant" 'avg(avg_over_time(wind_speed{UNIQUE}[5m]))'
compare_query sensor-year 1 "$year" "avg_over_time(${sensor}[1d])"
# shellcheck disable=SC2016 # $1 is PromQL.
compare_query turbine-year 10 "$year" 'label_replace(avg_over_time({turbine="t00005",UNIQUE}[1d]), "sensor", "$1", "__name__", "(.*)")'
compare_query fleet-year 1 "$year" 'avg(avg_over_time(wind_speed{UNIQUE}[1d]))'

compare_query plain-sensor 1 "$year" "$sensor"
compare_query plain-turbine 5 "$year" '{turbine="t00005"}'
compare_query off-grid 1 "$year" "avg_over_time(${sensor}[1d] offset 1234s)"
compare_query farms-by-6h 1 "query_range?start=$((end - 90 * day))&end=$end&step=21600" 'avg by (farm) (avg_over_time(wind_speed{UNIQUE}[6h]))'
compare_query regex 3 "$year" 'max by (turbine) (max_over_time(power{turbine=~"t000[1-6].*",UNIQUE}[1d]))'
compare_query rate-sensor 1 "$month" "rate(${sensor}[1h])"
compare_query rate-fleet 1 "$month" 'sum(rate(wind_speed{UNIQUE}[1h]))'
compare_query quantile 3 "$year" 'quantile_over_time(0.95, power{turbine=~"t000[1-9].*",UNIQUE}[1d])'
compare_query topk 1 "$year" 'topk(5, avg_over_time(wind_speed{turbine=~"t01.*",UNIQUE}[1d]))'
