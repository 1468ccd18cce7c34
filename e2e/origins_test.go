//go:build linux

package e2e

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"
	"golang.org/x/net/dns/dnsmessage"
)

func skipWithoutPrograms(t *testing.T, programs ...string) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
}

func (h *host) listenUDP(address string) (socket net.PacketConn) {
	requireSuccess(h.t, h.callInNamespace(func() (err error) {
		socket, err = net.ListenPacket("udp", address)
		return err
	}))
	h.t.Cleanup(func() { _ = socket.Close() })
	return socket
}

// serveUDP sends the result of answer, unless it is nil, to the source of each datagram.
func (h *host) serveUDP(address string, answer func(request []byte, source netip.AddrPort) []byte) {
	socket := h.listenUDP(address)
	go func() {
		buffer := make([]byte, 1<<16)
		for size, source, err := socket.ReadFrom(buffer); err == nil; size, source, err = socket.ReadFrom(buffer) {
			if response := answer(buffer[:size], source.(*net.UDPAddr).AddrPort()); response != nil {
				_, _ = socket.WriteTo(response, source)
			}
		}
	}()
}

// startNameServer answers for the names in addresses. Each also has a TXT record of 1,000 bytes.
func (h publicHost) startNameServer(addresses map[string][]netip.Addr) {
	h.serveUDP(h.getAddress(53).String(), func(request []byte, _ netip.AddrPort) []byte {
		var message dnsmessage.Message
		if message.Unpack(request) != nil {
			return nil
		}
		question := message.Questions[0]
		addRecord := func(recordType dnsmessage.Type, body dnsmessage.ResourceBody) {
			if recordType == question.Type {
				message.Answers = append(message.Answers, dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class, TTL: 60}, Body: body})
			}
		}
		message.Response, message.RecursionAvailable, message.Additionals, message.RCode = true, true, nil, dnsmessage.RCodeNameError
		for _, ip := range addresses[question.Name.String()] {
			if message.RCode = dnsmessage.RCodeSuccess; ip.Is6() {
				addRecord(dnsmessage.TypeAAAA, &dnsmessage.AAAAResource{AAAA: ip.As16()})
			} else {
				addRecord(dnsmessage.TypeA, &dnsmessage.AResource{A: ip.As4()})
				addRecord(dnsmessage.TypeTXT, &dnsmessage.TXTResource{TXT: strings.Fields(strings.Repeat("text ", 200))})
			}
		}
		response, _ := message.Pack()
		return response
	})
}

// startSTUNServer answers the IPv4 binding requests of RFC 8489 with a MAPPED-ADDRESS attribute.
func (h publicHost) startSTUNServer() {
	h.serveUDP(h.getAddress(3478).String(), func(request []byte, source netip.AddrPort) []byte {
		response := append(append([]byte{1, 1, 0, 12}, request[4:20]...), 0, 1, 0, 8, 0, 1)
		return append(binary.BigEndian.AppendUint16(response, source.Port()), source.Addr().AsSlice()...)
	})
}

// startSSHServer answers every command with the client's address.
func (h publicHost) startSSHServer() {
	signer, err := ssh.NewSignerFromKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	requireSuccess(h.t, err)
	config, listener := &ssh.ServerConfig{NoClientAuth: true}, h.listenTCP(":22")
	config.AddHostKey(signer)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if _, channels, requests, err := ssh.NewServerConn(conn, config); err == nil {
				go ssh.DiscardRequests(requests)
				for offered := range channels {
					channel, commands, _ := offered.Accept()
					_ = (<-commands).Reply(true, nil)
					fmt.Fprint(channel, "client ", conn.RemoteAddr())
					_, _ = channel.SendRequest("exit-status", false, make([]byte, 4))
					_ = channel.Close()
				}
			}
		}
	}()
}

// candidatePage lists the browser's WebRTC candidates. Its image delays the load event until they are complete.
const candidatePage = `<!doctype html><pre id="list"></pre><img id="delay" src="/stall"><script>
const connection = new RTCPeerConnection({iceServers: [{urls: "stun:%s:3478"}]});
connection.onicecandidate = event => {
	list.append(event.candidate?.candidate ?? "gathering " + connection.iceGatheringState, "\n");
	if (!event.candidate || event.candidate.type === "srflx") delay.src = "/";
};
connection.createDataChannel("");
connection.setLocalDescription();
</script>`

// startDiagnosticOrigin serves, on port 8000, the client's address, a response that never ends, and candidatePage.
func (h publicHost) startDiagnosticOrigin() {
	mux, listener := http.NewServeMux(), h.listenTCP(":8000")
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, "client ", request.RemoteAddr)
	})
	mux.HandleFunc("/candidates", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintf(writer, candidatePage, h.ip) })
	mux.HandleFunc("/stall", func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	})
	h.startSTUNServer()
	go func() { _ = http.Serve(listener, mux) }()
}
