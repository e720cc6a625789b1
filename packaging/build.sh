#!/usr/bin/env bash
# Builds a static archive and a Debian package per architecture into dist/, which it replaces.
# The version is the newest in CHANGELOG.md.
# Usage: packaging/build.sh [amd64] [arm64]
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022

(($# > 0)) || set -- amd64 arm64
version=$(sed -nE '/^## [0-9]/{s/^## ([0-9.]+).*/\1/p;q}' CHANGELOG.md)
SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct 2>/dev/null || date +%s)}
export SOURCE_DATE_EPOCH
commit=$(git rev-parse HEAD 2>/dev/null || true)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
rm -rf dist
mkdir dist

# build_binary ARCHITECTURE PATH
build_binary() {
	CGO_ENABLED=0 GOOS=linux GOARCH=$1 go build -trimpath -ldflags "-s -w -X main.releaseCommit=$commit" -o "$2" ./cmd/sensorlog
}

# copy_documentation DIRECTORY
copy_documentation() {
	mkdir -p "$1"
	cp -R LICENSE ./*.md docs deploy "$1"
}

# build_archive ARCHITECTURE BINARY
build_archive() {
	local name=sensorlog_${version}_linux_$1
	copy_documentation "$staging_directory/$name"
	cp "$2" "$staging_directory/$name/sensorlog"
	tar -C "$staging_directory" --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$SOURCE_DATE_EPOCH" -czf "dist/$name.tar.gz" "$name"
}

# build_package ARCHITECTURE BINARY
build_package() {
	local root=$staging_directory/package_$1
	install -D "$2" "$root/usr/bin/sensorlog"
	install -D -m 644 deploy/sensorlog.service "$root/usr/lib/systemd/system/sensorlog.service"
	install -D -m 644 deploy/sensorlog.env "$root/etc/sensorlog/sensorlog.env"
	"$staging_directory/native" completion bash | install -D -m 644 /dev/stdin "$root/usr/share/bash-completion/completions/sensorlog"
	"$staging_directory/native" completion fish | install -D -m 644 /dev/stdin "$root/usr/share/fish/vendor_completions.d/sensorlog.fish"
	copy_documentation "$root/usr/share/doc/sensorlog"
	mv "$root/usr/share/doc/sensorlog/"{LICENSE,copyright}
	mkdir "$root/DEBIAN"
	echo /etc/sensorlog/sensorlog.env >"$root/DEBIAN/conffiles"
	cat >"$root/DEBIAN/control" <<-CONTROL
		Package: sensorlog
		Version: $version
		Architecture: $1
		Maintainer: The sensorlog project <sensorlog@example.invalid>
		Installed-Size: $(du -sk --apparent-size "$root" | cut -f 1)
		Section: database
		Priority: optional
		Homepage: https://github.com/juniper-grid/sensorlog
		Description: replicated time-series store for sensor fleets
		 Accepts InfluxDB line protocol and Prometheus remote write, keeps three
		 synced replicas, and answers native and PromQL queries.
	CONTROL
	dpkg-deb --root-owner-group -Zgzip --build "$root" "dist/sensorlog_${version}_$1.deb" >/dev/null
}

build_binary "$(go env GOHOSTARCH)" "$staging_directory/native"
for architecture; do
	build_binary "$architecture" "$staging_directory/$architecture"
	build_archive "$architecture" "$staging_directory/$architecture"
	build_package "$architecture" "$staging_directory/$architecture"
done
(cd dist && sha256sum sensorlog_* | tee SHA256SUMS)
