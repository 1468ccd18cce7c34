//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

const maxRouterProgramSize = 9_500_000

// procdScript stands in for OpenWrt's UCI and procd functions, and runs the command of the package's init script.
const procdScript = `config() { :; }
option() { eval "uci_$1=\$2"; }
config_load() { . "./etc/config/$1"; option enabled 1; option network "$NETWORK"; }
config_get() { eval "$1=\$uci_$3"; }
config_get_bool() { config_get "$@"; }
procd_open_instance() { :; }
procd_set_param() { [ "$1" != command ] || { shift; command_line="$command_line $*"; }; }
procd_append_param() { procd_set_param "$@"; }
procd_close_instance() { exec $EMULATOR .${command_line# }; }
. ./etc/init.d/lirra
STATE_DIRECTORY=state
start_service
`

// findPackage returns the path of the release's package for platform.
func findPackage(t *testing.T, platform string) string {
	directory := os.Getenv("RELEASE_DIRECTORY")
	if directory == "" {
		t.Skip("RELEASE_DIRECTORY does not name the output of deploy/build-release.sh")
	}
	paths, err := filepath.Glob(filepath.Join(directory, "*-"+platform+".*"))
	if len(paths) != 1 {
		t.Fatalf("found the packages %v for %s, error %v", paths, platform, err)
	}
	return paths[0]
}

func TestOpenWrtPackagesRelay(t *testing.T) {
	for platform, emulator := range map[string]string{"openwrt-armv7": "qemu-arm", "openwrt-mipsle": "qemu-mipsel"} {
		t.Run(platform, func(t *testing.T) {
			path, d := findPackage(t, platform), newDeployment(newTopology(t), "eu")
			router, user := d.addPublicHost(), d.addPublicHost().host
			router.runScript("tar -xOzf %s ./data.tar.gz | tar -xz", path)
			if size := len(router.readFile("usr/bin/lirra")); size > maxRouterProgramSize {
				t.Errorf("the program has %d bytes, expected at most %d", size, maxRouterProgramSize)
			}
			router.writeFile("procd", procdScript)
			relay := router.startProcess("env NETWORK=%s EMULATOR=%s sh procd", d.getNetworkString(), emulator)
			router.waitForOutput(emulator+" usr/bin/lirra status", "of 100 GB used")
			d.startSender(user, "")
			requireSuccess(t, d.downloadPayload(user, "300kB"))
			requireText(t, router.runScript("curl -s 127.0.0.1:7481/metrics"), "\nlirra_relay_users 1\n")
			relay.stopGracefully()
		})
	}
}

func TestDebianPackageCarriesFlows(t *testing.T) {
	local := newLocalHost(t)
	local.runScript("dpkg-deb --extract %s .", findPackage(t, "debian-"+runtime.GOARCH))
	requireText(t, local.readFile("usr/lib/systemd/system/lirra@.service"), "ExecStart=/usr/bin/lirra ")
	_, cluster := local.startCluster("usr/bin/lirra", "--relays 2 --config etc/lirra/lirra.toml")
	requireSuccess(t, local.downloadURL(cluster.Proxy.String(), local.startOrigin("127.0.0.1:0")+"/bytes/200kB"))
}
