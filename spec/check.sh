#!/bin/sh
# Checks a model exhaustively, and prints the counterexample if there is one.
# The first argument is the model: log, membership, restart, tokens, split or tiering. Each other
# one is a preprocessor definition, such as MAX_TERM=3 or TRUST_OLD_DISK.
# MEMORY_MB limits the search (default 4000). PAN_OPTIONS=-m200 finds a short
# counterexample. Needs spin and gcc.
set -eu
model=${1:?usage: check.sh log|membership|restart|tokens|split|tiering [DEFINITION]...}.pml
shift
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cp "$(dirname "$0")"/*.pml "$directory"
cd "$directory"
for definition; do
	shift
	set -- "$@" "-D$definition"
done
spin -a "$@" "$model"
gcc -O2 -w -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM="${MEMORY_MB:-4000}" -o pan pan.c
./pan -n -E -m100000 -w24 ${PAN_OPTIONS:-} | tee report
if [ -f "$model.trail" ]; then
	spin -t -T "$@" "$model" | grep -E '^[0-9] |Error'
fi
grep -q 'errors: 0' report && ! grep -qE 'Search not completed|depth too small' report
