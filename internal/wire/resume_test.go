package wire

import (
	"crypto/ed25519"
	"testing"
)

func FuzzResumeRoundTrip(f *testing.F) {
	f.Add(Resume{Flow: 7, Flags: ResumeHasOpen, Offset: 1 << 40, Key: FlowKey{1<<64 - 1, 9}}.Append(nil)[1:])
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := NewReader(data)
		frame := reader.ReadResume()
		again := NewReader(frame.Append(nil)[1:])
		if decoded := again.ReadResume(); reader.Err() == nil && (decoded != frame || again.Len() != 0) {
			t.Fatalf("decoded %+v, expected %+v", decoded, frame)
		}
	})
}

func TestRelayCannotTurnAResetIntoARestartNoticeOrBack(t *testing.T) {
	key, route := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Route{Session: 5}
	isAuthentic := func(datagram []byte) bool {
		return VerifyStatelessReset(datagram, route.Session, key.Public().(ed25519.PublicKey), func(PacketTag) bool { return true })
	}
	reset, notice := AppendStatelessReset(nil, route, 1, key), AppendRestartNotice(nil, route, 1, key)
	if !isAuthentic(reset) || !isAuthentic(notice) || GetResetReason(reset) != ReasonSessionLost || GetResetReason(notice) != ReasonRestarted {
		t.Errorf("the reasons are %q and %q, or a signature is invalid", GetResetReason(reset), GetResetReason(notice))
	}
	if isAuthentic(notice[:len(reset)]) || isAuthentic(append(reset, notice[len(reset):]...)) {
		t.Error("a changed datagram is authentic")
	}
}
