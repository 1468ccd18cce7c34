package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/wire"
)

// addDevice starts another sender with u's credential.
func (u *userNode) addDevice() *userNode {
	device := u.network.addUser(u.link)
	device.credential = u.credential
	device.restartSender()
	u.network.waitUntil(10*time.Second, "the device is connected", device.isConnected)
	return device
}

func TestFurtherSessionsEndNoFlow(t *testing.T) {
	cluster{}.runTest(t, func(_ *network, user *userNode) {
		flows := []*flow{user.openIdleFlow()}
		for range 2 * gateway.MaxBusySessionCount {
			user.addDevice().process.Kill()
		}
		for len(flows) < gateway.MaxBusySessionCount {
			flows = append(flows, user.addDevice().openIdleFlow())
		}
		excess := user.addDevice()
		excess.allowFailures(0)
		excess.openFlow(idlePlan).expectEnd(time.Second, wire.ReasonUserLimit)
		for _, f := range flows {
			f.origin.expectDelivery(1000, 2*time.Second)
		}
	})
}
