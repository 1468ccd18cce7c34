package relay_test

import (
	"net/netip"
	"testing"

	"lirra.example/lirra/internal/mask"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// The request has the least padding of its mask, and all that it causes has the most.
func TestMaskedAnswersToAnUnverifiedAddressDoNotAmplify(t *testing.T) {
	const smallProbeSize = 132
	f := newFixture(t, relay.Config{}, link.Config{})
	for _, signalType := range []wire.Type{wire.TypeAttach, wire.TypeReceiptRequest, wire.TypeAddressRequest} {
		for _, packetSize := range []int{0, wire.RouteSize, smallProbeSize} {
			for _, isTruncated := range []bool{false, true} {
				s := f.newSender(f.AllocateIP())
				signal := wire.Signal{Type: signalType, Token: s.token, Gateway: s.gateway.ID}
				if packetSize > 0 {
					signal.Packet = string(s.buildDatagram(smallProbeSize)[:packetSize])
				}
				request := signal.Append(nil)
				if isTruncated {
					request = request[:32]
				}
				s.Send(s.relayAddress, request)
				f.RunFor(roundTrip)
				if len(s.Received) > 0 {
					answer, _ := wire.ParseSignal(s.Received[0])
					s.attachment = answer.Attachment
				}
				for size := smallProbeSize; size >= wire.RouteSize; size-- {
					s.gateway.Data.Send(s.relayAddress, s.buildDatagram(smallProbeSize)[:size])
				}
				f.RunFor(roundTrip)
				allowedBytes, _ := mask.GetEncodedSizes(request)
				answerBytes := 0
				for _, answer := range s.Received {
					_, largest := mask.GetEncodedSizes(answer)
					answerBytes += largest
				}
				if answerBytes > allowedBytes || answerBytes == 0 && !isTruncated {
					t.Errorf("request %x of %d bytes caused %d", request, allowedBytes, answerBytes)
				}
			}
		}
	}
}

func TestAddressRequestHasRoomForAMaskedIPv6Answer(t *testing.T) {
	allowedBytes, _ := mask.GetEncodedSizes(wire.Signal{Type: wire.TypeAddressRequest}.Append(nil))
	answer := wire.Signal{Type: wire.TypeAddressResponse, ObservedAddress: netip.MustParseAddrPort("[2001:db8::1]:9")}.Append(nil)
	if _, largest := mask.GetEncodedSizes(answer); largest > allowedBytes {
		t.Errorf("the answer has up to %d bytes, and the request %d", largest, allowedBytes)
	}
}
