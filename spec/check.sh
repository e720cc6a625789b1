#!/bin/sh
# Checks log.pml exhaustively, and prints the counterexample if there is one.
# Each argument is a preprocessor definition, such as MAX_TERM=3 or TRUST_OLD_DISK.
# MEMORY_MB limits the search (default 4000). Needs spin and gcc.
set -eu
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cp "$(dirname "$0")"/*.pml "$directory"
cd "$directory"
for definition; do
	shift
	set -- "$@" "-D$definition"
done
spin -a "$@" log.pml
gcc -O1 -w -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM="${MEMORY_MB:-4000}" -o pan pan.c
./pan -n -b -m100000 -w24 | tee report
if [ -f log.pml.trail ]; then
	spin -t -T "$@" log.pml | grep -E '^[0-9] |Error'
fi
grep -q 'errors: 0' report && ! grep -q 'Search not completed' report
