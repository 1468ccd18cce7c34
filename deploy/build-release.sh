#!/usr/bin/env bash
# Builds one archive of the lirra program per platform, and their checksums.
set -euo pipefail

readonly all_platforms=(linux-amd64 linux-arm64 linux-armv7 linux-mipsle darwin-amd64 darwin-arm64 windows-amd64 android-arm64)

if (($# == 0)) || [[ $1 == -* ]]; then
	echo "usage: [VERSION=NAME] $0 OUTPUT_DIRECTORY [PLATFORM...]" >&2
	echo "default platforms: ${all_platforms[*]}" >&2
	exit 2
fi
mkdir -p "$1"
output_directory=$(cd "$1" && pwd)
shift
(($# > 0)) || set -- "${all_platforms[@]}"

cd "$(dirname "$0")/.."
version=${VERSION:-$(git describe --tags --match 'v*' --always --dirty 2>/dev/null || echo unknown)}
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

for platform; do
	system=${platform%-*} architecture=${platform#*-} name=lirra-$version-$platform
	mkdir -p "$staging_directory/$name/deploy"
	# Most MIPS routers have no floating-point unit. Omitting DWARF shortens the compilation.
	CGO_ENABLED=0 GOOS=$system GOARCH=${architecture%v7} GOARM=7 GOMIPS=softfloat \
		go build -trimpath -gcflags=all=-dwarf=false -ldflags="-s -w -X main.version=$version" -o "$staging_directory/$name/" ./cmd/lirra
	cp -R LICENSE ./*.md docs "$staging_directory/$name/"
	cp -R deploy/systemd deploy/lirra.toml deploy/alerts.yml "$staging_directory/$name/deploy/"
	tar -czf "$output_directory/$name.tar.gz" -C "$staging_directory" "$name"
	echo "$output_directory/$name.tar.gz"
done

cd "$output_directory"
sha256sum "lirra-$version"-*.tar.gz >SHA256SUMS
