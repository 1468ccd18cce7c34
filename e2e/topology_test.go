//go:build linux

package e2e

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

// natRule is the nftables statement of a home router.
type natRule string

const (
	coneNAT      natRule = "masquerade"
	symmetricNAT natRule = "masquerade random"
)

var namespaceCount atomic.Int64

// topology is a router in its own namespace, with one link and one prefix per public host.
type topology struct {
	t         *testing.T
	router    *host
	usesIPv6  bool
	linkCount int
	// nameServer, unless zero, is that of the hosts that are created next.
	nameServer netip.Addr
	// dualStackPorts selects, by their port, the operator's nodes that also get an IPv6 address.
	dualStackPorts map[uint16]bool
}

// publicHost is a host that is linked to the topology's router.
type publicHost struct {
	*host
	ip netip.Addr
}

func (h publicHost) getAddress(port uint16) netip.AddrPort { return netip.AddrPortFrom(h.ip, port) }

var parallelTests sync.Map

// markParallel is t.Parallel that may be repeated. A test of a known bug needs it twice, because only its child process creates the topology.
func markParallel(t *testing.T) {
	if _, isMarked := parallelTests.LoadOrStore(t, true); !isMarked {
		t.Parallel()
	}
}

// newTopology skips the test unless it can create namespaces, and makes it parallel.
func newTopology(t *testing.T) *topology {
	if testing.Short() || os.Geteuid() != 0 {
		t.Skip("tests in network namespaces need root and are not short")
	}
	skipWithoutPrograms(t, "ip", "nft", "curl")
	markParallel(t)
	network := &topology{t: t}
	network.router = network.createHost()
	return network
}

func (n *topology) createHost() *host {
	created, local := newLocalHost(n.t), newLocalHost(n.t)
	created.namespace = fmt.Sprintf("lirra-%d-%d", os.Getpid(), namespaceCount.Add(1))
	local.runScript("ip netns add %s", created.namespace)
	n.t.Cleanup(func() { local.runScript("ip netns delete %s", created.namespace) })
	created.runScript(`ip link set lo up
		cd /proc/sys/net
		echo 1 >ipv4/ip_forward
		if [ -d ipv6 ]; then echo 1 >ipv6/conf/all/forwarding; echo 0 >ipv6/conf/default/accept_dad; fi`)
	if n.nameServer.IsValid() {
		created.setNameServer(n.nameServer)
	}
	return created
}

// setNameServer replaces /etc/resolv.conf for h's commands, each of which has its own mount namespace.
func (h *host) setNameServer(ip netip.Addr) {
	h.writeFile("resolv.conf", fmt.Sprintln("nameserver", ip))
	h.namespaceSetup = "mount --bind resolv.conf /etc/resolv.conf; "
}

// linkHost gives child the interface "wan", the second address of prefix, and a default route through parent.
func (n *topology) linkHost(parent, child *host, prefix netip.Prefix) netip.Addr {
	n.linkCount++
	parentIP := prefix.Addr().Next()
	parent.runScript(`ip link add lan%d type veth peer name wan netns %s
		ip address add %s/%d dev lan%[1]d
		ip link set lan%[1]d up`, n.linkCount, child.namespace, parentIP, prefix.Bits())
	child.runScript("ip address add %s/%d dev wan; ip link set wan up; ip route add default via %s", parentIP.Next(), prefix.Bits(), parentIP)
	return parentIP.Next()
}

// addPublicHost assigns addresses from the ranges that are reserved for benchmarks and documentation.
func (n *topology) addPublicHost() publicHost {
	format, created := "198.18.%d.0/24", n.createHost()
	if n.usesIPv6 {
		format = "2001:db8:%d::/64"
	}
	return publicHost{created, n.linkHost(n.router, created, netip.MustParsePrefix(fmt.Sprintf(format, n.linkCount)))}
}

// addPrivateHost adds a host behind its own home router.
func (n *topology) addPrivateHost(rule natRule) *host {
	created := n.createHost()
	n.linkToHomeRouter(created, rule)
	return created
}

func (n *topology) linkToHomeRouter(child *host, rule natRule) publicHost {
	router := n.addHomeRouter(rule)
	n.linkToLAN(router, child)
	return router
}

func (n *topology) linkToLAN(router publicHost, child *host) {
	n.linkHost(router.host, child, netip.MustParsePrefix(fmt.Sprintf("192.168.%d.0/24", n.linkCount)))
}

func (n *topology) addHomeRouter(rule natRule) publicHost {
	router := n.addPublicHost()
	// Without the input rule, a peer's early datagram would occupy the port that the mapping needs.
	router.writeFile("rules.nft", fmt.Sprintf(`table ip home {
		chain postrouting { type nat hook postrouting priority srcnat; oifname "wan" %s; }
		chain input { type filter hook input priority filter; iifname "wan" ct state new drop; }
		chain forward { type filter hook forward priority filter; iifname "wan" ct state new drop; }
	}
	`, rule))
	router.runScript("nft -f rules.nft")
	return router
}

// callInNamespace runs action on a thread in h's namespace. The sockets that it creates stay there.
func (h *host) callInNamespace(action func() error) error {
	if h.namespace == "" {
		return action()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return err
	}
	defer original.Close()
	target, err := os.Open("/run/netns/" + h.namespace)
	if err != nil {
		return err
	}
	defer target.Close()
	if err := unix.Setns(int(target.Fd()), unix.CLONE_NEWNET); err != nil {
		return err
	}
	defer func() {
		if err := unix.Setns(int(original.Fd()), unix.CLONE_NEWNET); err != nil {
			panic(err)
		}
	}()
	return action()
}

func (h *host) dialAddress(ctx context.Context, network, address string) (conn net.Conn, err error) {
	err = h.callInNamespace(func() (err error) {
		conn, err = (&net.Dialer{Timeout: stepTimeout}).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}

func (h *host) listenTCP(address string) (listener net.Listener) {
	requireSuccess(h.t, h.callInNamespace(func() (err error) {
		listener, err = net.Listen("tcp", address)
		return err
	}))
	h.t.Cleanup(func() { _ = listener.Close() })
	return listener
}
