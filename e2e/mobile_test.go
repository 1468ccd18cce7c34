//go:build linux

package e2e

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/mobile"
)

// mobileGatewayVariable is set when the test program runs as the mobile application.
const mobileGatewayVariable = "MOBILE_GATEWAY_IP"

// interfaceProtector binds sockets to the physical interface.
type interfaceProtector struct{}

func (interfaceProtector) Protect(descriptor int32) bool {
	return unix.BindToDevice(int(descriptor), "wan") == nil
}

// The test runs again as the application, in the user's namespace.
func TestMobileSenderOnTUNDescriptor(t *testing.T) {
	if gatewayIP := os.Getenv(mobileGatewayVariable); gatewayIP != "" {
		runMobileApplication(t, gatewayIP)
		return
	}
	d := newTUNDeployment(t, "eu")
	d.origin.startUDPEcho(d.origin.getAddress(5300))
	executable, err := os.Executable()
	requireSuccess(t, err)
	requireText(t, d.user.runScript("%s=%s %s -test.v -test.run '^%s$'", mobileGatewayVariable, d.gateways[0].ip, executable, t.Name()), "--- PASS")
}

func runMobileApplication(t *testing.T, gatewayIP string) {
	phone := newLocalHost(t)
	fd, openError := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	request, nameError := unix.NewIfreq("tun0")
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	requireSuccess(t, errors.Join(openError, nameError, unix.IoctlIfreq(fd, unix.TUNSETIFF, request)))
	phone.runScript(`ip address add %s dev tun0; ip address add %s dev tun0; ip link set tun0 mtu %d up
		ip route add 128.0.0.0/1 dev tun0; ip route add ::/1 dev tun0`, mobile.GetIPv4Prefix(), mobile.GetIPv6Prefix(), mobile.MTU)

	sender, err := mobile.StartSender(&mobile.SenderConfig{Invitation: os.Getenv("LIRRA_INVITATION"), Routes: "routed.test=eu"}, int32(fd), interfaceProtector{})
	requireSuccess(t, err)
	requireText(t, phone.runScript(addressScript+" -4; "+addressScript+" -6"), gatewayIP, "2001:db8:3::2")
	phone.checkUDPEcho(net.JoinHostPort(phone.runScript("dig +short @%s origin.test", mobile.GetDNSServer()), "5300"))
	requireText(t, sender.GetStatusJSON(), `"connected":true`)

	response, err := http.Get("http://origin.test:8000/stall")
	// The resets of the sender's own sockets are lost, as in a device queue that many of them overflow.
	phone.runScript(dropResetsScript)
	requireSuccess(t, errors.Join(err, sender.Stop()))
	if _, err := io.ReadAll(response.Body); !errors.Is(err, syscall.ECONNRESET) || sender.IsConnected() {
		t.Errorf("after Stop, read ended with %v, expected a reset", err)
	}
}
