package localnet

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"
)

// The ports lie below the usual ephemeral ranges, so that no other socket takes
// one between its selection and a node's start or restart.
const (
	firstPort       = 10_000
	portPairCount   = 10_000
	maxAttemptCount = 1000
	// reservationDuration covers the time from the selection of a port until a node binds it.
	reservationDuration = time.Minute
)

// FindFreeAddresses returns count addresses of ip. Each port is free for TCP and UDP, and the one after it for UDP.
func FindFreeAddresses(ip netip.Addr, count int) ([]netip.AddrPort, error) {
	return selectAddresses(ip, count, nil)
}

// selectAddresses is FindFreeAddresses that tries the preferred addresses first, in order.
func selectAddresses(ip netip.Addr, count int, preferred []netip.AddrPort) ([]netip.AddrPort, error) {
	var selected []netip.AddrPort
	var err error
	for attempt := 0; len(selected) < count; attempt++ {
		if attempt == count+maxAttemptCount {
			return nil, errors.Join(fmt.Errorf("found %d of %d free port pairs on %s", len(selected), count, ip), err)
		}
		address := netip.AddrPortFrom(ip, uint16(firstPort+2*rand.N(portPairCount)))
		if attempt < len(preferred) {
			address = netip.AddrPortFrom(ip, preferred[attempt].Port())
			err = checkPort(address)
		} else {
			err = reservePair(address)
		}
		if err == nil && !slices.Contains(selected, address) {
			selected = append(selected, address)
		}
	}
	return selected, nil
}

// reservePair keeps other processes from selecting address too, by holding the next TCP port, which no node uses.
func reservePair(address netip.AddrPort) error {
	next := netip.AddrPortFrom(address.Addr(), address.Port()+1)
	// The reservation precedes the check of address, which would make its owner's bind fail.
	if err := checkPort(next); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", next.String())
	if err != nil {
		return err
	}
	time.AfterFunc(reservationDuration, func() { _ = listener.Close() })
	return checkPort(address)
}

func checkPort(address netip.AddrPort) error {
	listener, err := net.Listen("tcp", address.String())
	if err != nil {
		return err
	}
	defer listener.Close()
	socket, err := net.ListenPacket("udp", address.String())
	if err != nil {
		return err
	}
	return socket.Close()
}
