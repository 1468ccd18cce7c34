package stream

import (
	"testing"

	"lirra.example/lirra/internal/wire/udpframe"
)

func TestDeliveredDatagramLeavesNoChunk(t *testing.T) {
	var buffer ReceiveBuffer
	encoded, _ := udpframe.Frame{Host: "origin.test", Payload: content[:100]}.Append(nil)
	if err := buffer.InsertDatagrams(NewPool(), 0, encoded, &memorySocket{limit: len(encoded)}); err != nil || buffer.GetHeldBytes() != 0 {
		t.Errorf("held bytes = %d with error %v, expected 0", buffer.GetHeldBytes(), err)
	}
}
