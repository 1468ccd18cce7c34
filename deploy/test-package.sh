#!/usr/bin/env bash
# Installs and upgrades the Debian package under a real systemd, and checks that a download survives a crash and the upgrade.
# It needs root, systemd, dpkg, curl and python3. systemd runs as the first process of new namespaces, on an overlay of / in memory.
set -euo pipefail

readonly units=/etc/systemd/system state=/var/lib/lirra/gateway

wait_until() {
	for _ in {1..600}; do
		"$@" &>/dev/null && return
		sleep 0.1
	done
	echo "timeout of 60 s: $*" >&2
	return 1
}

get_process_field() { python3 -c "import json; print(json.load(open('$state/process.json'))['$1'])"; }
has_new_serving_process() { [[ $(get_process_field serving_pid) != "$1" ]]; }
get_token() { lirra "$@" | grep -Eom1 'lirra-\w+-[0-9]+-\S+'; }

check_package() {
	trap 'echo $? >/test/status; journalctl --no-pager -u "lirra@*" >/test/journal; systemctl exit' EXIT
	export HOME=/test
	cd /test
	ip link set lo up
	dpkg --install packages/*-1-*.deb
	lirra network init
	for role in directory gateway; do
		install -d -o lirra -g lirra -m 700 "/var/lib/lirra/$role"
		lirra network "add-$role" "$role" --address "127.${#role}.0.1:7400" \
			--key "$(runuser -u lirra -- lirra "$role" key --state-dir "/var/lib/lirra/$role" | grep -Eom1 'lirra-\w+-[0-9]+-\S+')"
	done
	install -m 644 .config/lirra/network/manifest.json /etc/lirra/
	sed -i -e 's|^egress-allow.*|egress-allow = ["127.1.0.0/16"]\nlisten = "127.7.0.1:7400"|' -e 's|^\[directory\]|&\nlisten = "127.9.0.1:7400"|' /etc/lirra/lirra.toml
	systemctl start lirra@directory lirra@gateway
	for index in 1 2 3 4; do
		lirra relay --network "$(get_token network show --string)" --listen "127.3.$index.1:7500" --state-dir "relay-$index" --admin "800$index" \
			--rate "2 Mbit" --port-mapping=false &>"relay-$index.log" &
	done
	lirra sender --invitation "$(get_token network invite user)" &>sender.log &
	head -c 20M /dev/urandom >payload
	python3 -m http.server --bind 127.1.0.1 8080 &>origin.log &
	local fetch=(curl --silent --show-error --fail --socks5 127.0.0.1:1080)
	wait_until "${fetch[@]}" http://127.1.0.1:8080/
	"${fetch[@]}" --output download http://127.1.0.1:8080/payload &
	local download_pid=$! main_pid serving_pid
	wait_until test -s download

	main_pid=$(get_process_field pid) serving_pid=$(get_process_field serving_pid)
	kill -KILL "$serving_pid"
	wait_until has_new_serving_process "$serving_pid"
	dpkg --install packages/*-2-*.deb
	test "/proc/$(get_process_field serving_pid)/exe" -ef /usr/bin/lirra
	test "$(systemctl show --value --property MainPID lirra@gateway)" = "$main_pid"
	kill -0 "$download_pid"
	wait "$download_pid"
	cmp payload download

	dpkg --remove lirra
	test "$(systemctl show --value --property Result lirra@gateway)" = success
	test -z "$(pgrep --euid lirra)"
}

# boot_systemd starts no unit but the check, and leaves the kernel's settings read-only.
boot_systemd() {
	local root=$1/root
	mkdir "$root" "$1/overlay"
	mount -t tmpfs tmpfs "$1/overlay"
	mkdir "$1"/overlay/{upper,work}
	mount -t overlay overlay -o "lowerdir=/,upperdir=$1/overlay/upper,workdir=$1/overlay/work" "$root"
	mount --bind --mkdir "$1/test" "$root/test"
	mount -t proc proc "$root/proc"
	mount --bind -o ro "$root/proc/sys" "$root/proc/sys"
	mount -t sysfs -o ro sysfs "$root/sys"
	mount -t cgroup2 cgroup2 "$root/sys/fs/cgroup"
	mount -t tmpfs -o mode=755 tmpfs "$root/dev"
	for device in null zero full random urandom tty; do
		touch "$root/dev/$device"
		mount --bind "/dev/$device" "$root/dev/$device"
	done
	mount --mkdir -t devpts devpts "$root/dev/pts"
	ln -s pts/ptmx "$root/dev/ptmx"
	rm -rf "$root"{/etc,/usr/lib,/lib}/systemd/system/*.wants "$root"/{usr/,}lib/systemd/system-generators "$root/etc/fstab"
	printf '%s\n' [Unit] Wants=systemd-journald.service After=systemd-journald.service [Service] 'ExecStart=/test/test-package.sh check' \
		StandardOutput=file:/test/output >"$root$units/check.service"
	cd "$root"
	pivot_root . mnt
	umount --lazy /mnt
	mount --make-rshared / # Credentials are mounts that must propagate.
	exec env -i container=lirra-test /lib/systemd/systemd --unit=check.service
}

run_test() {
	directory=$(mktemp -d)
	cgroup=$(mktemp -d "$(findmnt --noheadings --first-only --types cgroup2 --output TARGET)$(sed -n 's/^0:://p' /proc/self/cgroup)/lirra-test.XXXXXX")
	trap 'find "$cgroup" -depth -type d -delete; rm -rf "$directory"' EXIT
	install -D -t "$directory/test" "$0"
	for version in 1 2; do
		VERSION=$version "$(dirname "$0")/build-release.sh" "$directory/test/packages" "debian-$(dpkg --print-architecture)"
	done
	(
		echo "$BASHPID" >"$cgroup/cgroup.procs"
		exec timeout --signal KILL 5m unshare --pid --fork --kill-child --mount --net --uts --ipc --cgroup "$0" boot "$directory"
	) || true
	cat "$directory"/test/{output,journal}
	[[ $(<"$directory/test/status") == 0 ]]
	echo "the download has survived a crash and an upgrade of the package"
}

case ${1:-} in
check) check_package ;;
boot) boot_systemd "$2" ;;
*) run_test ;;
esac
