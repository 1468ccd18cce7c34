package transport

import "testing"

func TestReadAheadLeavesMemoryForDatagrams(t *testing.T) {
	session := newTestPair(t).gateway.session
	session.Resources = NewResources(1 << 30)
	session.memory.sendBytes.Store(session.getShareBytes(readAheadShare))
	if !session.hasDatagramSendRoom() {
		t.Error("streams that have read ahead leave no room for a datagram")
	}
}
