package closedport

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

func TestAddressRefusesConnectionsAndListeners(t *testing.T) {
	address := ReserveAddress(t).String()
	if _, err := net.Dial("tcp", address); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("Dial returned %v, expected ECONNREFUSED", err)
	}
	if _, err := net.Listen("tcp", address); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("Listen returned %v, expected EADDRINUSE", err)
	}
}
