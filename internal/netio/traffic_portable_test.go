//go:build !linux || portable

package netio

import (
	"testing"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/knownbug"
)

func TestPortableSocketMeasuresItsTraffic(t *testing.T) {
	knownbug.ExpectFailure(t, "api-12", "is no TrafficMeter", func(t *testing.T) {
		if _, isMetered := machine.Socket(&tcpSocket{}).(machine.TrafficMeter); !isMetered {
			t.Error("tcpSocket is no TrafficMeter, so a relay's limits omit its retransmissions")
		}
	})
}
