//go:build linux

package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
)

func TestFirewallThatAllowsOnlyTLS(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startPublicRelays(4)
	user := d.addPrivateHost(coneNAT)
	// A connection is marked by its first data, which must be a handshake record. Its segments have the timestamp option.
	user.filterWAN("", `ct mark 1 accept
		tcp doff 8 @th,256,16 0x1603 ct mark set 1 accept
		oifname "wan*" tcp flags syn accept
		oifname "wan*" tcp doff 8 ip length 52 accept
		oifname "wan*" drop`)
	d.startSender(user, "")
	requireSuccess(t, d.downloadPayload(user, "2MB"))
}

// startHTTPProxy serves CONNECT at port 3128, and returns the count of its tunnels.
func (h publicHost) startHTTPProxy() *atomic.Int32 {
	tunnelCount := new(atomic.Int32)
	server := &http.Server{Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		target, err := h.dialAddress(request.Context(), "tcp", request.Host)
		if err != nil {
			response.WriteHeader(http.StatusBadGateway)
			return
		}
		client, _, _ := http.NewResponseController(response).Hijack()
		tunnelCount.Add(1)
		_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
		for _, ends := range [][2]net.Conn{{client, target}, {target, client}} {
			go func() {
				_, _ = io.Copy(ends[0], ends[1])
				_ = ends[0].Close()
			}()
		}
	})}
	listener := h.listenTCP(h.getAddress(3128).String())
	go func() { _ = server.Serve(listener) }()
	return tunnelCount
}

func TestNetworkWhoseOnlyExitIsAnHTTPProxy(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startPublicRelays(4)
	proxy, user := d.addPublicHost(), d.addPrivateHost(coneNAT)
	tunnelCount := proxy.startHTTPProxy()
	user.filterWAN("", fmt.Sprintf("ip daddr != %s drop", proxy.ip))
	user.environment = append(user.environment, fmt.Sprint("HTTPS_PROXY=http://", proxy.getAddress(3128)), "NO_PROXY=", "no_proxy=")
	d.startSender(user, "")
	if requireSuccess(t, d.downloadPayload(user, "2MB")); tunnelCount.Load() < 2 {
		t.Errorf("the proxy has opened %d tunnels, expected those to a directory and a relay", tunnelCount.Load())
	}
}
