//go:build unix

package mobile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/sender/proxy"
	"lirra.example/lirra/internal/sender/tun"
	"lirra.example/lirra/internal/sender/tun/rewrite"
)

// MTU is the recommended MTU of the TUN device. Larger datagrams are dropped.
const MTU = 9000

// resetDelay is the time for which a stopping sender keeps translating the resets of its flows.
const resetDelay = 100 * time.Millisecond

// GetIPv4Prefix returns the address and prefix length that the TUN device must have.
func GetIPv4Prefix() string { return tun.IPv4Prefix.String() }

// GetIPv6Prefix returns the address and prefix length that the TUN device needs for IPv6.
func GetIPv6Prefix() string { return tun.IPv6Prefix.String() }

// GetDNSServer returns the address at which the gateway's resolver answers.
func GetDNSServer() string { return tun.IPv4Prefix.Addr().Next().String() }

// SocketProtector exempts the sender's own sockets from the tunnel, like Android's VpnService.protect.
type SocketProtector interface {
	// Protect reports success. It is called from any thread, and must not call the Sender.
	Protect(descriptor int32) bool
}

// SenderConfig holds the parameters of a Sender.
type SenderConfig struct {
	Invitation     string
	StateDirectory string
	// Region and Routes are optional. Routes has the form "example.com=eu,example.org=us".
	Region string
	Routes string
}

// Sender carries the traffic of a TUN device. It is safe for concurrent use.
type Sender struct {
	client *client.Client
	stop   func() error
}

func (c SenderConfig) buildClientConfig(protector SocketProtector) (client.Config, error) {
	config := client.Config{Invitation: c.Invitation, StateDirectory: c.StateDirectory, Region: c.Region, RetriesManifest: true}
	config.ProtectSocket = func(fd uintptr) error {
		if protector != nil && !protector.Protect(int32(fd)) {
			return errors.New("the SocketProtector has rejected a socket")
		}
		return nil
	}
	for text := range strings.FieldsFuncSeq(c.Routes, func(r rune) bool { return r == ',' }) {
		route, err := sender.ParseRoute(text)
		if err != nil {
			return config, err
		}
		config.Routes = append(config.Routes, route)
	}
	return config, nil
}

func openDevice(descriptor int32) (device rewrite.Device, err error) {
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return device, fmt.Errorf("duplicate the TUN descriptor %d: %w", descriptor, err)
	}
	_ = unix.SetNonblock(duplicate, true) // It cannot fail for a valid descriptor.
	if device.File = os.NewFile(uintptr(duplicate), "tun"); runtime.GOOS == "ios" || runtime.GOOS == "darwin" {
		device.Framing = rewrite.FramingFamily
	}
	return device, nil
}

// StartSender uses a duplicate of tunDescriptor, which the caller closes after Stop. protector may be nil.
// The first start waits for one attempt to download the manifest, so do not call it on a UI thread.
func StartSender(config *SenderConfig, tunDescriptor int32, protector SocketProtector) (*Sender, error) {
	clientConfig, err := cmp.Or(config, &SenderConfig{}).buildClientConfig(protector)
	if err != nil {
		return nil, err
	}
	device, err := openDevice(tunDescriptor)
	if err != nil {
		return nil, err
	}
	started, err := client.Start(context.Background(), clientConfig)
	if err != nil {
		return nil, errors.Join(err, device.File.Close())
	}
	lifetime, cancel := context.WithCancel(context.Background())
	server, rewriter := proxy.NewServer(started.Opener, proxy.Config{}), rewrite.NewRewriter(device)
	s := &Sender{client: started, stop: sync.OnceValue(func() error {
		cancel()
		server.Close()
		err := started.Close()
		time.Sleep(resetDelay)
		rewriter.ResetAllConnections()
		return errors.Join(err, device.File.Close())
	})}
	stack, err := tun.StartStack(lifetime, tun.Config{Device: device, Translator: rewriter, Opener: started.Opener, Server: server})
	if err != nil {
		return nil, errors.Join(err, s.Stop())
	}
	go func() {
		// Reading fails after Stop, or when the system has revoked the device.
		_ = rewriter.Run(stack.HandlePacket)
		_ = s.Stop()
	}()
	return s, nil
}

// IsConnected reports whether a relay delivers to a gateway.
func (s *Sender) IsConnected() bool { return s.client.GetStatus().Connected }

// GetStatusJSON returns the object "sender" of `lirra status --json`, with the "warnings" that the user must see, such as that of a flow log.
func (s *Sender) GetStatusJSON() string {
	return encodeStatus(struct {
		sender.Status
		Warnings []string `json:"warnings,omitempty"`
	}{s.client.GetStatus(), s.client.ListWarnings(identity.GetModuleVersion())})
}

// Stop resets all connections and stops the sender.
func (s *Sender) Stop() error { return s.stop() }
