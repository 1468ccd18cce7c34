package browsertls

import (
	"net"
	"testing"
)

func TestClientHelloWithoutANameHasNoFixedLength(t *testing.T) {
	lengths := map[int]bool{}
	for range 40 {
		client, server := net.Pipe()
		length := make(chan int)
		go func() {
			count, _ := server.Read(make([]byte, 4096))
			_ = server.Close()
			length <- count
		}()
		_, _ = runPinnedHandshake(t.Context(), client, nil)
		lengths[<-length] = true
	}
	if len(lengths) < 8 {
		t.Errorf("40 ClientHellos have only the lengths %v", lengths)
	}
}
