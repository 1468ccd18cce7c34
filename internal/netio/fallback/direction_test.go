package fallback

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

var fullSizeData = wire.AppendPadding([]byte{byte(wire.TypeData)}, wire.MaxDatagramSize)

func TestOtherDatagramsDoNotKeepAnUnansweredRelayOffTCP(t *testing.T) {
	answer := wire.AppendPadding(wire.Signal{Type: wire.TypeAttached, ObservedAddress: senderAddress}.Append(nil), wire.MaxDatagramSize)
	for name, test := range map[string]struct {
		source   netip.AddrPort
		datagram []byte
	}{
		"its forwarded data":      {relayAddresses[0], fullSizeData},
		"another relay's answers": {relayAddresses[1], answer},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Filter = func(source, _ netip.AddrPort, _ []byte) bool { return source != senderAddress }
			for range 2 * time.Second / sendInterval {
				f.Inject(test.source, senderAddress, test.datagram)
				f.sendAttaches(0, sendInterval)
			}
			if !f.relays[0].isLastSourceTCP() {
				t.Fatal("no request arrived over TCP within 2 s")
			}
		})
	}
}

func TestOneRelayCannotVerifyThePathMTUForOthers(t *testing.T) {
	f := newFixture(t)
	for range 3 {
		f.Inject(relayAddresses[1], senderAddress, wire.AppendPadding(wire.Signal{Type: wire.TypeAttached, ObservedAddress: senderAddress}.Append(nil), wire.MaxDatagramSize))
	}
	f.RunFor(sendInterval)
	f.senderWrapper.Post(func(machine.Time) {
		f.senderWrapper.Send(relayAddresses[0], wire.Signal{Type: wire.TypeAttach, Cookie: 1}.Append(nil))
	})
	if f.RunFor(sendInterval); len(f.relays[0].datagrams[0]) != wire.MaxDatagramSize {
		t.Fatalf("the request has %d bytes, expected padding", len(f.relays[0].datagrams[0]))
	}
}

// countingRelay is a streamingRelay whose receipts also count the uploaded bytes.
type countingRelay struct{ streamingRelay }

func (r *countingRelay) HandleDatagram(now machine.Time, source netip.AddrPort, datagram []byte) {
	if wire.Type(datagram[0]).IsForwarded() {
		r.sentBytes += uint64(len(datagram))
	}
	r.streamingRelay.HandleDatagram(now, source, datagram)
}

func TestFallingUplinkMTUMovesADownloadToTCP(t *testing.T) {
	f := newFixture(t)
	var relays []*countingRelay
	for index, address := range relayAddresses {
		relays = append(relays, &countingRelay{streamingRelay{host: f.relayWrappers[address]}})
		f.relayWrappers[address].SetMachine(relays[index])
		f.senderWrapper.Post(func(machine.Time) {
			f.senderWrapper.Send(address, wire.Signal{Type: wire.TypeAttach, Cookie: 1}.Append(nil))
		})
	}
	f.RunFor(time.Second)
	f.Filter = func(source, _ netip.AddrPort, datagram []byte) bool {
		return source != senderAddress || len(datagram) < wire.MaxDatagramSize
	}
	f.senderWrapper.Post(func(machine.Time) {
		for range 3 {
			f.senderWrapper.Send(relayAddresses[0], fullSizeData)
		}
		f.senderWrapper.Send(relayAddresses[0], buildReceiptRequest(0))
	})
	f.RunFor(2 * recheckTimeout)
	for index, relay := range relays {
		if relay.peer.Addr().Zone() != peerZone {
			t.Errorf("relay %d still uses UDP", index)
		}
	}
}

func TestLostUploadsLeaveARecheckForBothDirections(t *testing.T) {
	now := machine.Time(0).Add(time.Hour)
	c := sizeCheck{isUplinkSuspect: true}
	for c.takeRecheck(now) {
	}
	if c.isSuspect = true; !c.takeRecheck(now) {
		t.Fatal("no recheck although no full-size datagram arrives")
	}
}

// confirmingRelay answers each forwarded datagram with a small one, as a gateway behind it would.
type confirmingRelay struct{ countingRelay }

func (r *confirmingRelay) HandleDatagram(now machine.Time, source netip.AddrPort, datagram []byte) {
	if r.countingRelay.HandleDatagram(now, source, datagram); wire.Type(datagram[0]).IsForwarded() {
		r.sentBytes++
		r.host.Send(source, []byte{byte(wire.TypeData)})
	}
}

// runPolicedUpload offers 40 datagrams per second, of which UDP passes 6, and burstCount more once the loss is known.
func runPolicedUpload(t *testing.T, policesSignals bool, burstCount int) *fixture {
	f := newFixture(t)
	for index, address := range relayAddresses {
		f.relayWrappers[address].SetMachine(&confirmingRelay{countingRelay{streamingRelay{host: f.relayWrappers[address], sendTime: machine.Never}}})
		f.sendAttaches(index, sendInterval)
	}
	// No receipt covers the burst, as after an eviction.
	unattachedRelay := netip.MustParseAddrPort("192.0.2.200:7400")
	var policer machine.TokenBucket
	f.Filter = func(_, _ netip.AddrPort, datagram []byte) bool {
		return !policesSignals && wire.Type(datagram[0]) != wire.TypeData ||
			policer.Take(f.Now(), machine.RateLimit{PerSecond: 6, Burst: 6}, float64(len(datagram))/wire.MaxDatagramSize)
	}
	for index := range 800 {
		for ; burstCount > 0 && f.senderWrapper.trial.lossTime != 0; burstCount-- {
			f.senderWrapper.Post(func(machine.Time) { f.senderWrapper.Send(unattachedRelay, fullSizeData) })
		}
		f.senderWrapper.Post(func(machine.Time) { f.senderWrapper.Send(relayAddresses[index%2], fullSizeData) })
		if f.RunFor(25 * time.Millisecond); index >= 400 && f.senderWrapper.trial.state != stateTCP {
			t.Fatal("the sender prefers UDP, which delivers a seventh of its upload")
		}
	}
	return f
}

func TestPolicedUploadStaysOnTCP(t *testing.T) { runPolicedUpload(t, false, 0) }

func TestPolicedUploadStaysOnTCPDespiteALostBurst(t *testing.T) { runPolicedUpload(t, false, 80) }

func TestPolicedUploadStaysOnTCPDespiteLostReceipts(t *testing.T) { runPolicedUpload(t, true, 0) }

func TestSlowedUploadReturnsToTCPAfterTheNextCheckOfUDP(t *testing.T) {
	f := runPolicedUpload(t, false, 0)
	for index := range 800 {
		f.senderWrapper.Post(func(machine.Time) { f.senderWrapper.Send(relayAddresses[index%2], fullSizeData) })
		f.RunFor(100 * time.Millisecond)
	}
	if trial := f.senderWrapper.trial; trial.state != stateTCP || trial.resultDuration != 2*minResultDuration {
		t.Fatalf("the state is %d for %v, expected a second result for TCP", trial.state, trial.resultDuration)
	}
}

func TestTrialOfTCPStillAttachesARelayWithoutTCP(t *testing.T) {
	f := newFixture(t)
	f.isTCPBlocked = true
	f.senderWrapper.trial.state, f.senderWrapper.trial.endTime, f.senderWrapper.trial.udpRate = stateTrial, machine.Never, maxPolicedRate
	if f.sendAttaches(0, sendInterval); len(f.sender.datagrams) != 1 {
		t.Fatalf("%d answers, expected 1", len(f.sender.datagrams))
	}
}
