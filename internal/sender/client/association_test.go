package client_test

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/sender/client/clienttest"
	"lirra.example/lirra/internal/wire/udpframe"
)

// startRoutedAssociation routes routedHost to the region eu.
func startRoutedAssociation(t *testing.T, gatewayRegion, routedHost string, handleFrame func(udpframe.Frame)) (*client.Client, *net.UDPConn, func(origin *net.UDPConn, host, text string)) {
	invitation, changeManifest := clienttest.StartChangeableNetwork(t)
	changeManifest(func(manifest *identity.Manifest) { manifest.Gateways[0].Region = gatewayRegion })
	user := clienttest.RequireValue(client.Start(t.Context(), client.Config{
		Invitation: invitation, ListenAddress: clienttest.LoopbackAddress, Routes: []sender.Route{{Domain: routedHost, Region: "eu"}},
	}))
	association := clienttest.RequireValue(user.Associate(t.Context(), "", handleFrame))
	origin := clienttest.RequireValue(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(clienttest.LoopbackAddress)))
	t.Cleanup(func() {
		association.Close()
		_, _ = user.Close(), origin.Close()
	})
	return user, origin, func(origin *net.UDPConn, host, text string) {
		_ = association.WriteFrame(udpframe.Frame{Host: host, Port: uint16(origin.LocalAddr().(*net.UDPAddr).Port), Payload: []byte(text)})
	}
}

// echoDatagram returns the text of the next datagram, or "" if none arrives soon.
func echoDatagram(origin *net.UDPConn) string {
	buffer := make([]byte, 100)
	_ = origin.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	size, source, err := origin.ReadFromUDPAddrPort(buffer)
	if err != nil {
		return ""
	}
	_, _ = origin.WriteToUDPAddrPort(buffer[:size], source)
	return string(buffer[:size])
}

func TestRouteAppliesToAnAddressThatHasAnsweredElsewhere(t *testing.T) {
	t.Parallel()
	var hasAnswer atomic.Bool
	user, origin, sendText := startRoutedAssociation(t, "us", "127.0.0.1", func(udpframe.Frame) { hasAnswer.Store(true) })
	clienttest.WaitUntil(t, func() bool {
		sendText(origin, clienttest.OriginName, "unrouted")
		echoDatagram(origin)
		return hasAnswer.Load()
	})
	clienttest.WaitUntil(t, func() bool {
		if sendText(origin, "127.0.0.1", "routed"); echoDatagram(origin) == "routed" {
			t.Fatal("a datagram for the region eu left in us")
		}
		return user.GetStatus().Counters.Transport.RefusedFlows > 0
	})
}

func TestDatagramsExpireWhileTheirFlowOpens(t *testing.T) {
	t.Parallel()
	user, origin, sendText := startRoutedAssociation(t, "eu", "127.0.0.1", func(udpframe.Frame) {})
	user.RunWhilePaused(func() {
		sendText(origin, "127.0.0.1", "expired")
		time.Sleep(client.MaxDatagramWait + 50*time.Millisecond)
	})
	clienttest.WaitUntil(t, func() bool {
		sendText(origin, "127.0.0.1", "fresh")
		text := echoDatagram(origin)
		if text == "expired" {
			t.Fatal("the origin received the expired datagram")
		}
		return text == "fresh"
	})
}

func TestRouteOfANameDoesNotMoveAnotherPortOfItsAddress(t *testing.T) {
	t.Parallel()
	var hasAnswer atomic.Bool
	_, routed, sendText := startRoutedAssociation(t, "eu", clienttest.OriginName, func(udpframe.Frame) { hasAnswer.Store(true) })
	unrouted := clienttest.RequireValue(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(clienttest.LoopbackAddress)))
	defer unrouted.Close()
	findSource := func() (source netip.AddrPort) {
		text, buffer := time.Now().String(), make([]byte, 100)
		clienttest.WaitUntil(t, func() bool {
			sendText(unrouted, "127.0.0.1", text)
			_ = unrouted.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
			var size int
			size, source, _ = unrouted.ReadFromUDPAddrPort(buffer)
			return string(buffer[:size]) == text
		})
		return source
	}
	expected := findSource()
	clienttest.WaitUntil(t, func() bool {
		sendText(routed, clienttest.OriginName, "routed")
		echoDatagram(routed)
		return hasAnswer.Load()
	})
	if source := findSource(); source != expected {
		t.Errorf("the source is %v, expected %v", source, expected)
	}
}
