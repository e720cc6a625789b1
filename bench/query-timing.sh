# shellcheck shell=bash
# Times the same queries on two servers. A script with the arguments URL URL UNIX_SECONDS [NAME_PATTERN] sources it,
# and defines "format_parameter QUERY", which prints the form parameter of one request.

if (($# < 3)); then
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
fi
urls=("$1" "$2") pattern=${4:-.}

# time_requests URL COUNT QUERY prints the status, seconds and bytes of COUNT requests on one connection.
time_requests() {
	local index parameter separator=
	for ((index = 0; index < $2; index++)); do
		parameter=$(format_parameter "$3")
		printf '%surl = "%s"\ndata-urlencode = "%s"\noutput = /dev/null\nmax-time = 120\n' "$separator" "$1" "${parameter//\"/\\\"}"
		printf '%s\n' 'write-out = "%{http_code} %{time_total} %{size_download}\n"'
		separator=$'next\n'
	done | curl -s --config - || true
}

# compare_requests NAME COUNT PATH QUERY runs three rounds of COUNT requests on each server.
compare_requests() {
	[[ $1 =~ $pattern ]] || return 0
	local results=('' '') index
	for _ in 1 2 3; do
		for index in 0 1; do
			results[index]+=$(time_requests "${urls[index]}$3" "$2" "$4")$'\n'
		done
	done
	for index in 0 1; do
		printf '%s' "${results[index]}" | sort -gk2 | awk '{ times[NR] = 1000 * $2; failures += $1 != 200; bytes = $3 }
			END { print times[int((NR + 1) / 2)], times[NR], bytes, failures }'
	done | paste -s | awk -v name="$1" '{ printf "%-18s %9.2f (worst %8.1f, %8d B) %9.2f (worst %8.1f, %8d B)  ratio %7.2f  failed %d, %d\n",
		name, $1, $2, $3, $5, $6, $7, $5 / $1, $4, $8 }'
}
