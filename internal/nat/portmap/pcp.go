package portmap

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"
)

// The layout of a MAP request and of its response (RFC 6887, sections 7 and 11).
const (
	pcpPort               = 5351
	pcpVersion            = 2
	pcpOpcodeMap          = 1
	pcpResponseBit        = 0x80
	pcpResultOffset       = 3
	pcpLifetimeOffset     = 4
	pcpEpochOffset        = 8
	pcpNonceOffset        = 24
	pcpExternalPortOffset = 42
	pcpMessageSize        = 60

	pcpFirstRetryDelay = 250 * time.Millisecond
)

var (
	errPCPUnsupported = errors.New("the router does not support it")
	errUnrelated      = errors.New("the datagram does not answer the request")
	protocolNumbers   = map[Protocol]byte{TCP: 6, UDP: 17}
)

type pcpClient struct {
	router  netip.Addr
	request Request
	// externalPort is the port to suggest.
	externalPort uint16
}

func (c *pcpClient) buildRequest(localIP netip.Addr, lifetime time.Duration) []byte {
	client, anyIPv4 := localIP.As16(), netip.IPv4Unspecified().As16()
	message := binary.BigEndian.AppendUint32([]byte{pcpVersion, pcpOpcodeMap, 0, 0}, uint32(lifetime.Seconds()))
	message = append(append(append(message, client[:]...), c.request.Nonce[:]...), protocolNumbers[c.request.Protocol], 0, 0, 0)
	message = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(message, c.request.Port), c.externalPort)
	return append(message, anyIPv4[:]...)
}

func parsePCPResponse(response, request []byte) (grant, error) {
	const protocolEnd = pcpNonceOffset + len(Request{}.Nonce) + 1
	switch {
	case len(response) <= pcpResultOffset:
		return grant{}, errUnrelated
	case response[0] != pcpVersion:
		return grant{}, errPCPUnsupported
	case len(response) < pcpMessageSize || response[1] != pcpOpcodeMap|pcpResponseBit || !bytes.Equal(response[pcpNonceOffset:protocolEnd], request[pcpNonceOffset:protocolEnd]):
		return grant{}, errUnrelated
	case response[pcpResultOffset] != 0:
		return grant{}, fmt.Errorf("the router refused with result code %d", response[pcpResultOffset])
	}
	return grant{
		externalPort: binary.BigEndian.Uint16(response[pcpExternalPortOffset:]),
		lease:        time.Duration(binary.BigEndian.Uint32(response[pcpLifetimeOffset:])) * time.Second,
		epoch:        time.Duration(binary.BigEndian.Uint32(response[pcpEpochOffset:])) * time.Second,
	}, nil
}

func (c *pcpClient) exchange(lifetime time.Duration) (grant, error) {
	conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(c.router, pcpPort)))
	if err != nil {
		return grant{}, err
	}
	defer conn.Close()
	request, buffer := c.buildRequest(conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr(), lifetime), make([]byte, 1100)
	for delay := pcpFirstRetryDelay; delay < requestTimeout; delay *= 2 {
		if _, err := conn.Write(request); err != nil {
			return grant{}, err
		}
		_ = conn.SetReadDeadline(time.Now().Add(delay)) // It fails only on a closed socket.
		size, err := conn.Read(buffer)
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return grant{}, err
		}
		if granted, err := parsePCPResponse(buffer[:size], request); !errors.Is(err, errUnrelated) {
			return granted, err
		}
	}
	return grant{}, errors.New("the router did not answer")
}

func (*pcpClient) getName() string { return "PCP" }

func (c *pcpClient) addMapping(context.Context) (grant, error) {
	granted, err := c.exchange(leaseDuration)
	if err == nil {
		c.externalPort = granted.externalPort
	}
	return granted, err
}

func (c *pcpClient) deleteMapping(context.Context) error {
	c.externalPort = 0
	_, err := c.exchange(0)
	return err
}
