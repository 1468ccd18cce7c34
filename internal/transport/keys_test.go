package transport

import (
	"bytes"
	"crypto/cipher"
	"testing"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// countingSecret counts derivations, and the packets sealed in each epoch.
type countingSecret struct {
	Secret
	derivationCount int
	sealedCounts    map[wire.KeyEpoch]int
}

type countingCipher struct {
	cipher.AEAD
	secret *countingSecret
	epoch  wire.KeyEpoch
}

func instrumentSecret(secret *Secret) *countingSecret {
	counting := &countingSecret{Secret: *secret, sealedCounts: map[wire.KeyEpoch]int{}}
	*secret = counting
	return counting
}

func (s *countingSecret) DeriveCipher(epoch wire.KeyEpoch) cipher.AEAD {
	s.derivationCount++
	return countingCipher{s.Secret.DeriveCipher(epoch), s, epoch}
}

func (c countingCipher) Seal(buffer, nonce, plaintext, additionalData []byte) []byte {
	c.secret.sealedCounts[c.epoch]++
	return c.AEAD.Seal(buffer, nonce, plaintext, additionalData)
}

// sealPing returns an authentic packet of the sender with the given path ID and number.
func (p *testPair) sealPing(id wire.PathID, number wire.PacketNumber) []byte {
	sender, path := &p.sender, &Path{leaseStart: machine.Never, ID: id, Relay: 1, nextNumber: number, unpooled: &unpooledState{}}
	sender.session.sealPacket(p.now, path, append(sender.session.beginPacket(path), byte(wire.FramePing)))
	datagram := sender.sent
	sender.sent, sender.sentSizes = nil, nil
	return datagram
}

func (p *testPair) isAcceptedByGateway(datagram []byte) bool {
	return p.gateway.session.HandlePacket(p.now, relayAddress, wire.Route{}, bytes.Clone(datagram))
}

func (p *testPair) requirePingAccepted(t *testing.T, id wire.PathID, number wire.PacketNumber) {
	t.Helper()
	datagram := p.sealPing(id, number)
	if !p.isAcceptedByGateway(datagram) {
		t.Fatalf("the gateway rejected packet %d of path %d", number, id)
	}
	if p.isAcceptedByGateway(datagram) {
		t.Fatalf("the gateway accepted a replay of packet %d of path %d", number, id)
	}
}

func TestEpochIsWithinTheConfidentialityLimit(t *testing.T) {
	const blocksPerPacket = (wire.MaxDatagramSize + 15) / 16
	if blockCount := uint64(wire.PathsPerEpoch * wire.PacketsPerEpoch * blocksPerPacket); blockCount > 1<<35 {
		t.Errorf("one key protects %d blocks, expected at most 2^35 (RFC 9001, appendix B.1.1)", blockCount)
	}
}

func TestDownloadCrossesAnEpochWithoutLoss(t *testing.T) {
	pair := newTestPair(t)
	sender, gateway := pair.sender.session, pair.gateway.session
	secret := instrumentSecret(&gateway.SendKey)
	for stepCount := 0; gateway.Counters.SentPackets < wire.PacketsPerEpoch*9/8 && stepCount < 60_000; stepCount++ {
		pair.runSteps(1, nil)
	}
	if counts := secret.sealedCounts; secret.derivationCount != 2 || counts[wire.KeyEpoch{}] > wire.PacketsPerEpoch || counts[wire.KeyEpoch{Packet: 1}] == 0 {
		t.Errorf("%d keys sealed %v packets, expected 2 keys and at most %d packets each", secret.derivationCount, counts, wire.PacketsPerEpoch)
	}
	if sender.Counters.RejectedPackets != 0 || sender.Counters.ReceivedPackets != gateway.Counters.SentPackets ||
		gateway.Counters.LostPackets != 0 || pair.sender.socket.isReset {
		t.Errorf("expected no rejection, loss or reset; the sender counts %+v and the gateway %+v", *sender.Counters, *gateway.Counters)
	}
}

func TestDownloadMovesToAPathOfTheNextEpoch(t *testing.T) {
	pair := newTestPair(t)
	pair.runSteps(100, nil)
	sender, gateway := pair.sender.session, pair.gateway.session
	sender.pathIDs.add(wire.PathsPerEpoch - 1)
	sender.AddPath(pair.now, 1, relayAddress, 0, &RelayBudget{})
	pair.runSteps(100, nil)
	sender.RemovePath(pair.now, sender.FindPath(1))
	gateway.RemovePath(pair.now, gateway.FindPath(1))
	writtenBytes := pair.sender.socket.writtenBytes
	if pair.runSteps(100, nil); pair.sender.socket.writtenBytes == writtenBytes || pair.sender.socket.isReset {
		t.Errorf("the download stopped at %d bytes", writtenBytes)
	}
	for index, cache := range []cipherCache{sender.sendCiphers, sender.receiveCiphers, gateway.sendCiphers, gateway.receiveCiphers} {
		if len(cache) != 1 || cache[0].epoch != (wire.KeyEpoch{Path: 1}) {
			t.Errorf("cache %d is %v, expected only the epoch of the remaining path", index, cache)
		}
	}
}

func TestPacketsReorderedAcrossEpochsAreAcceptedOnce(t *testing.T) {
	pair := newTestPair(t)
	secret := instrumentSecret(&pair.gateway.session.ReceiveKey)
	pathIDs := []wire.PathID{wire.PathsPerEpoch, wire.PathsPerEpoch - 1}
	// The boundaries include an overflow of the header's packet number, and outnumber the cache's entries.
	const epochCount = 1<<packetNumberBits/wire.PacketsPerEpoch + 2
	for epoch := 1; epoch < epochCount; epoch++ {
		for _, offset := range []int{-4, 1, -1, 2, -3, 0, -2} {
			for _, id := range pathIDs {
				pair.requirePingAccepted(t, id, wire.PacketNumber(epoch*wire.PacketsPerEpoch+offset))
			}
		}
		if cipherCount := len(pair.gateway.session.receiveCiphers); cipherCount > maxCachedCipherCount {
			t.Fatalf("the cache has %d ciphers, expected at most %d", cipherCount, maxCachedCipherCount)
		}
	}
	if keyCount := epochCount * len(pathIDs); secret.derivationCount < keyCount || secret.derivationCount > keyCount*9/8 {
		t.Errorf("the gateway derived %d keys, expected about %d", secret.derivationCount, keyCount)
	}
}

func TestForgedPacketsDeriveOnlyTheNextKeys(t *testing.T) {
	pair := newTestPair(t)
	secret := instrumentSecret(&pair.gateway.session.ReceiveKey)
	pair.requirePingAccepted(t, 1, 2)
	for id := wire.PathID(1); id < 1<<16; id += wire.PathsPerEpoch / 2 {
		for number := wire.PacketNumber(0); number < 1<<packetNumberBits; number += wire.PacketsPerEpoch / 2 {
			header := pair.sender.session.beginPacket(&Path{leaseStart: machine.Never, ID: id, nextNumber: number})
			if pair.isAcceptedByGateway(append(header, make([]byte, 1+wire.TagSize)...)) {
				t.Fatalf("the gateway accepted forged packet %d of path %d", number, id)
			}
		}
	}
	pair.requirePingAccepted(t, 1, 1)
	pair.requirePingAccepted(t, 1, wire.PacketsPerEpoch)
	pair.requirePingAccepted(t, 2, 1)
	pair.requirePingAccepted(t, wire.PathsPerEpoch, 1)
	if secret.derivationCount != 3 {
		t.Errorf("the gateway derived %d keys, expected 3: the current epoch and the next by packet number and by path ID", secret.derivationCount)
	}
}

func TestExhaustedPacketNumbersAreNotReused(t *testing.T) {
	pair := newTestPair(t)
	if last, excess := pair.sealPing(1, maxPacketNumber), pair.sealPing(1, maxPacketNumber+1); len(last) == 0 || len(excess) != 0 {
		t.Errorf("the last packet has %d bytes and the next %d, expected only the last to be sent", len(last), len(excess))
	}
}

func TestPacketNumbersDoNotWrapAround(t *testing.T) {
	pair := newTestPair(t)
	session, path := pair.sender.session, &Path{leaseStart: machine.Never, ID: 1, nextNumber: maxPacketNumber + 1, unpooled: &unpooledState{}}
	for range 3 {
		session.sealPacket(pair.now, path, session.beginPacket(path))
	}
	if path.nextNumber != maxPacketNumber+1 {
		t.Errorf("nextNumber of an exhausted path is %d, expected it to remain %d", path.nextNumber, uint32(maxPacketNumber+1))
	}
}

func TestExhaustedPathIDsEndTheSession(t *testing.T) {
	pair := newTestPair(t)
	pair.runSteps(100, nil)
	sender := pair.sender.session
	sender.pathIDs.add(maxPathID - 1)
	sender.AddPath(pair.now, 1, relayAddress, 0, &RelayBudget{})
	if pair.runSteps(1, nil); sender.GetCloseReason() != wire.ReasonSessionLost || !pair.sender.socket.isReset {
		t.Errorf("the close reason is %v and isReset is %t, expected a lost session and a reset", sender.GetCloseReason(), pair.sender.socket.isReset)
	}
}

func TestPacketIsBoundToEveryBitOfTheRelayID(t *testing.T) {
	for bit := range 64 {
		pair := newTestPair(t)
		pair.sender.session.paths[0].Relay ^= 1 << bit
		if pair.runSteps(5, nil); len(pair.gateway.session.paths) > 0 {
			t.Errorf("the gateway accepted a packet for a relay whose ID differs in bit %d", bit)
		}
	}
}
