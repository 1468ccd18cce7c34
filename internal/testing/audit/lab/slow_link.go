//go:build linux

package lab

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/testing/audit"
)

// With Config.HasSlowLinks, each direction of a user's link has these parameters.
const (
	slowLinkBytesPerSecond = 1_000_000
	slowLinkDelay          = 100 * time.Millisecond
	slowLinkQueueDuration  = 200 * time.Millisecond
	// competitorPort is where the origin's machine serves endless downloads.
	competitorPort = 6000
)

// runInNamespace calls action on a thread in the named network namespace.
// The thread must not exit afterwards, because Pdeathsig would kill the processes that it has started.
func runInNamespace(name string, action func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return err
	}
	defer original.Close()
	target, err := os.Open("/run/netns/" + name)
	if err != nil {
		return err
	}
	defer target.Close()
	if err := unix.Setns(int(target.Fd()), unix.CLONE_NEWNET); err != nil {
		return err
	}
	return errors.Join(action(), unix.Setns(int(original.Fd()), unix.CLONE_NEWNET))
}

func createTUN(namespace, name string) (device *os.File, err error) {
	err = runInNamespace(namespace, func() error {
		request, err := unix.NewIfreq(name)
		if err != nil {
			return err
		}
		descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
		if err != nil {
			return err
		}
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
		device = os.NewFile(uintptr(descriptor), name)
		return err
	})
	return device, err
}

// addSlowLink is addVeth with a rate limit, a tail-drop queue and a delay. It lasts as long as this process.
func addSlowLink(parent, child, device string) error {
	outer, outerError := createTUN(parent, device)
	inner, innerError := createTUN(child, "wan")
	if err := errors.Join(outerError, innerError); err != nil {
		return err
	}
	go forwardSlowly(outer, inner)
	go forwardSlowly(inner, outer)
	return nil
}

func forwardSlowly(destination io.Writer, source io.Reader) {
	const maxPacketSize, maxPacketCount = 1500, 10_000
	type delayedPacket struct {
		data    []byte
		dueTime time.Time
	}
	packets := make(chan delayedPacket, maxPacketCount)
	defer close(packets)
	go func() {
		for packet := range packets {
			time.Sleep(time.Until(packet.dueTime))
			_, _ = destination.Write(packet.data) // An error is a lost packet.
		}
	}()
	for departureTime := time.Now(); ; {
		data := make([]byte, maxPacketSize)
		size, err := source.Read(data)
		if err != nil {
			return
		}
		if backlog := max(time.Until(departureTime), 0); backlog <= slowLinkQueueDuration {
			departureTime = time.Now().Add(backlog + time.Duration(size)*time.Second/slowLinkBytesPerSecond)
			packets <- delayedPacket{data[:size], departureTime.Add(slowLinkDelay)}
		}
	}
}

// startCompetitors runs one plain TCP download on each user's link until ctx ends.
// It skips a user whose only namespace has a TUN device, which would carry that download too.
func (l *lab) startCompetitors(ctx context.Context) error {
	address := netip.AddrPortFrom(l.hosts[audit.RoleOrigin][0], competitorPort).String()
	for _, sender := range l.listNodes(audit.RoleSender) {
		if !l.UsesTUN || sender.getNATType() != noNAT {
			go func() {
				_ = runInNamespace(sender.getPublicNamespace(), func() error { return downloadRepeatedly(ctx, address) })
			}()
		}
	}
	return runInNamespace(l.listNodes(audit.RoleOrigin)[0].getNamespace(), func() error {
		listener, err := net.Listen("tcp", address)
		if err == nil {
			context.AfterFunc(ctx, func() { _ = listener.Close() })
			go serveEndlessDownloads(listener)
		}
		return err
	})
}

func serveEndlessDownloads(listener net.Listener) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		go transferUntilStall(conn, conn.Write)
	}
}

// downloadRepeatedly connects again after a fault has ended a download.
func downloadRepeatedly(ctx context.Context, address string) error {
	for sleepFor(ctx, time.Second) == nil {
		if conn, err := net.DialTimeout("tcp", address, shortFault); err == nil {
			stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
			transferUntilStall(conn, conn.Read)
			stop()
		}
	}
	return nil
}

func transferUntilStall(conn net.Conn, transfer func([]byte) (int, error)) {
	defer conn.Close()
	for buffer := make([]byte, 64<<10); conn.SetDeadline(time.Now().Add(longFault)) == nil; {
		if _, err := transfer(buffer); err != nil {
			return
		}
	}
}
