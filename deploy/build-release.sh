#!/usr/bin/env bash
# Builds one archive or package per platform, and their checksums.
set -euo pipefail
shopt -s extglob

readonly all_platforms=(linux-amd64 linux-arm64 linux-armv7 linux-mipsle darwin-amd64 darwin-arm64 windows-amd64 android-arm64
	debian-amd64 debian-arm64 debian-armv7 openwrt-armv7 openwrt-mipsle)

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

# usage: [linker_flags=FLAGS] build_program SYSTEM COMMAND OUTPUT_PATH [GO_FLAG...]
build_program() {
	# Most MIPS routers have no floating-point unit. Omitting DWARF shortens the compilation.
	CGO_ENABLED=0 GOOS=$1 GOARCH=${architecture%v7} GOARM=7 GOMIPS=softfloat \
		go build -trimpath -gcflags=all=-dwarf=false -ldflags="-s -w -X main.version=$version ${linker_flags:-}" "${@:4}" -o "$3" "./cmd/$2"
}

# usage: print_control_file PACKAGE ARCHITECTURE DESCRIPTION
print_control_file() {
	local package_version=0~$version tag=${version%%?(-+([0-9])-g+([0-9a-f]))?(-dirty)}
	# A tilde sorts a prerelease before its release, and a plus sign sorts later commits after their tag.
	[[ $version != v[0-9]* ]] || package_version=$(sed -E 's/^([^+-]*)-/\1~/' <<<"${tag#v}")${version#"$tag"}
	printf '%s\n' "Package: $1" "Version: ${package_version//-/+}" "Architecture: $2" "Section: net" \
		"Maintainer: ${MAINTAINER:-Lirra <packages@lirra.example>}" "Description: $3"
}

create_tar() { tar --owner=0 --group=0 --numeric-owner -czf "$1" -C "${@:2}"; }

build_archive() {
	local name=lirra-$version-$platform
	mkdir -p "$root/$name/deploy"
	build_program "$system" lirra "$root/$name/"
	cp -R LICENSE ./*.md docs "$root/$name/"
	cp -R deploy/systemd deploy/lirra.toml deploy/alerts.yml "$root/$name/deploy/"
	output_path=$output_directory/$name.tar.gz
	create_tar "$output_path" "$root" "$name"
}

build_debian_package() {
	build_program linux lirra "$root/usr/bin/lirra"
	install -D -m 644 -t "$root/usr/lib/systemd/system" deploy/systemd/lirra@.service
	sed -i 's|/usr/local/bin/|/usr/bin/|' "$root/usr/lib/systemd/system/lirra@.service"
	install -D -m 644 deploy/systemd/lirra-sysusers.conf "$root/usr/lib/sysusers.d/lirra.conf"
	install -D -m 644 LICENSE "$root/usr/share/doc/lirra/copyright"
	install -D -m 600 -t "$root/etc/lirra" deploy/lirra.toml
	cp -R deploy/debian "$root/DEBIAN"
	print_control_file lirra "${architecture/armv7/armhf}" "Internet access through volunteer relays" >"$root/DEBIAN/control"
	echo "Depends: systemd (>= 247)" >>"$root/DEBIAN/control"
	output_path=$output_directory/lirra-$version-$platform.deb
	dpkg-deb --root-owner-group -Zgzip -z6 --build "$root" "$output_path" >/dev/null
}

build_openwrt_package() {
	# Inlining only where packets are forwarded saves 0.7 MB, and omitting HTTP/2 as much again.
	local inlined_flags=(-gcflags={runtime,internal/...,sync/...,net/netip,encoding/binary,math/bits,./internal/{netio/...,relay,wire,machine,fifo}}=-dwarf=false)
	# The linker pads each segment for pages of 64 KiB. Padding for 16 KiB saves 0.15 MB, and postinst checks that the program runs.
	local linker_flags=
	[[ $architecture != mipsle ]] || linker_flags="-R 16384"
	build_program linux lirra-relay "$root/data/usr/bin/lirra" -tags nethttpomithttp2 -gcflags="all=-dwarf=false -l" "${inlined_flags[@]}"
	install -D deploy/openwrt/lirra.init "$root/data/etc/init.d/lirra"
	install -D -m 644 deploy/openwrt/lirra.uci "$root/data/etc/config/lirra"
	mkdir -p "$root/control" "$root/data/lib/upgrade/keep.d"
	echo /etc/lirra/ >"$root/data/lib/upgrade/keep.d/lirra"
	cp deploy/openwrt/{conffiles,postinst,prerm} "$root/control/"
	# OpenWrt has an architecture name per CPU model, but one static program serves a whole family. postinst checks that it runs.
	print_control_file lirra-relay all "Volunteer relay for a Lirra network" >"$root/control/control"
	echo 2.0 >"$root/debian-binary"
	create_tar "$root/control.tar.gz" "$root/control" .
	create_tar "$root/data.tar.gz" "$root/data" .
	output_path=$output_directory/lirra-$version-$platform.ipk
	create_tar "$output_path" "$root" ./debian-binary ./data.tar.gz ./control.tar.gz
}

umask 022
for platform; do
	system=${platform%-*} architecture=${platform#*-} root=$staging_directory/$platform
	case $system in
	debian | openwrt) "build_${system}_package" ;;
	*) build_archive ;;
	esac
	echo "$output_path"
done

cd "$output_directory"
sha256sum "lirra-$version"-*-*.@(tar.gz|deb|ipk) >SHA256SUMS
