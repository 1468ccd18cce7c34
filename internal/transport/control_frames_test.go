package transport

import (
	"testing"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

func TestIntroductionsAndDeclinesAreResentOnce(t *testing.T) {
	const timeoutCount = 5
	for kind, expectedCount := range map[wire.MessageKind]int{wire.MessageIntroduce: 2, wire.MessageDecline: 2, wire.MessageClosePath: timeoutCount} {
		pair := newTestPair(t)
		session, sentCount := pair.gateway.session, 0
		session.SendMessage(pair.now, wire.Message{Kind: kind})
		for range timeoutCount {
			if _, list := session.appendControls(pair.now, nil, wire.MaxPayloadSize); list != nil {
				var packet sentPacket
				packet.attachControls(list)
				session.resendContent(pair.now, &packet)
				sentCount++
			}
		}
		if sentCount != expectedCount || session.unconfirmedMessageCount != len(session.messages) {
			t.Errorf("kind %d: sent %d times, expected %d; unconfirmedMessageCount = %d", kind, sentCount, expectedCount, session.unconfirmedMessageCount)
		}
	}
}

type refusingAcceptor struct{ Acceptor }

func (refusingAcceptor) HandleOpen(now machine.Time, flow *flows.Flow, _ wire.Target) {
	flow.Fail(now, wire.ReasonOverloaded)
}

func TestRefusalIsCopiedOnlyWithSpareCapacity(t *testing.T) {
	for _, isCapacityScarce := range []bool{false, true} {
		pair := newIdlePair(t)
		gateway := pair.gateway.session
		gateway.Resources.IsCapacityScarce, gateway.Acceptor = isCapacityScarce, refusingAcceptor{}
		gateway.flows.HandleOpen(pair.now, wire.Open{Flow: 1})
		gateway.flows.ProcessEvents(pair.now)
		if _, list := gateway.appendControls(pair.now, nil, wire.MaxPayloadSize); list.isUrgent == isCapacityScarce {
			t.Errorf("isUrgent = %t with IsCapacityScarce = %t", list.isUrgent, isCapacityScarce)
		}
	}
}
