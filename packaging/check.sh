#!/usr/bin/env bash
# Installs a Debian package under a temporary root, and uses only that installation: three nodes
# with TLS take a fleet's writes and dashboards while one is killed, and the stored data is checked.
# Usage: packaging/check.sh PACKAGE
set -euo pipefail
package=$(realpath "$1")
repository=$(cd "$(dirname "$0")/.." && pwd)
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
cd "$root"

mkdir -p var/lib/dpkg
PATH=$PATH:/usr/sbin:/sbin dpkg --root="$root" --log="$root/dpkg.log" --force-not-root --install "$package"
PATH=$root/usr/bin:$PATH

# require_match DESCRIPTION ACTUAL PATTERN
require_match() {
	if [[ ! $2 =~ $3 ]]; then
		echo "$1 is '$2', expected a match of '$3'" >&2
		exit 1
	fi
}

require_match "the version" "$(sensorlog --version)" "^sensorlog $(dpkg-deb --field "$package" Version) "
require_match "the linkage" "$(ldd usr/bin/sensorlog 2>&1)" "not a dynamic executable"
# shellcheck source=/dev/null
source usr/share/bash-completion/completions/sensorlog
require_match "the completion setup" "$(complete -p sensorlog)" "-C 'sensorlog'"
require_match "the completion" "$(COMP_LINE='sensorlog token rot' sensorlog)" '^rotate$'

CLIENT=$root/usr/bin/sensorlog TLS=1 FAULT=kill:3:2 "$repository/bench/run.sh" 'sensorlog --shards 12 --memory-limit 512MiB' \
	--turbines 200 --warm-up 1s --duration 8s --dashboards 5 --quiet
