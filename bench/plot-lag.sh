#!/usr/bin/env bash
# Plots the replica lag of time series from `sensorlog bench` as SVG, on standard output. It needs gnuplot.
#
# Usage: bench/plot-lag.sh 'TITLE:SEGMENTS_CSV:ENTRIES_CSV'...
set -euo pipefail
if (($# == 0)); then
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
fi
row_count=$((($# + 1) / 2))
{
	echo "set terminal svg size 900,$((250 * row_count)) font 'sans,11' background 'white'"
	echo "set datafile separator ','; set key below; set grid; set yrange [0:]"
	echo "set xlabel 'Seconds'; set ylabel 'Lag, million entries'; set multiplot layout $row_count,2"
	lag="'second':(column('replica_lag_entries') < 0 ? NaN : column('replica_lag_entries') / 1e6)"
	for panel; do
		IFS=: read -r title segments entries <<<"$panel"
		echo "set title '$title'; plot '$segments' using $lag with lines lw 2 title 'segments', '$entries' using $lag with lines lw 2 title 'entries'"
	done
} | gnuplot
