package system

import (
	"context"
	"encoding/gob"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/sender/tun/packet"
	"lirra.example/lirra/internal/sender/tun/rewrite"
)

const (
	// supervisorLinger is the time for which the supervisor outlives the sender, to translate the resets of its sockets.
	supervisorLinger = 500 * time.Millisecond
	// packetBufferSize holds a burst of datagrams and SYNs on their way to the sender.
	packetBufferSize = 4 << 20
	// The supervisor's descriptors follow standard error.
	deviceDescriptor, packetDescriptor = 3, 4
)

// mappingCommand is a message on the supervisor's standard input.
type mappingCommand struct {
	Mapping   rewrite.Mapping
	SYN       []byte
	IsRemoval bool
}

// RunSupervisor is the main function of the process that rewrites packets. When the sender dies, even
// by SIGKILL, the kernel resets the sender's sockets, and this process delivers those resets.
func RunSupervisor() error {
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	rewriter := rewrite.NewRewriter(rewrite.Device{File: os.NewFile(deviceDescriptor, devicePath), Framing: rewrite.FramingVirtio})
	results := make(chan error, 2)
	go func() {
		results <- rewriter.Run(func(p packet.Packet) {
			_, _ = unix.Write(packetDescriptor, p.Bytes) // A full buffer drops the packet.
		})
	}()
	go func() {
		for decoder := gob.NewDecoder(os.Stdin); ; {
			var command mappingCommand
			switch {
			case decoder.Decode(&command) != nil:
				time.Sleep(supervisorLinger)
				results <- nil
				return
			case command.IsRemoval:
				rewriter.RemoveMapping(command.Mapping)
			default:
				rewriter.AddMapping(command.Mapping, command.SYN)
			}
		}
	}()
	return <-results
}

// supervisor is the sender's handle of the RunSupervisor process. It implements tun.Translator.
type supervisor struct {
	device rewrite.Device
	logger *slog.Logger

	mutex sync.Mutex
	// mappings lets a restarted process continue all connections.
	mappings map[rewrite.Mapping]struct{}
	// A write to commands fails only while the process is being restarted.
	commands *gob.Encoder
}

func newSupervisor(device rewrite.Device, logger *slog.Logger) *supervisor {
	return &supervisor{device: device, logger: logger, mappings: map[rewrite.Mapping]struct{}{}, commands: gob.NewEncoder(io.Discard)}
}

func (s *supervisor) AddMapping(mapping rewrite.Mapping, syn []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.mappings[mapping] = struct{}{}
	_ = s.commands.Encode(mappingCommand{Mapping: mapping, SYN: syn})
}

func (s *supervisor) RemoveMapping(mapping rewrite.Mapping) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.mappings, mapping)
	_ = s.commands.Encode(mappingCommand{Mapping: mapping, IsRemoval: true})
}

func (s *supervisor) sendAllMappings(input io.Writer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.commands = gob.NewEncoder(input)
	for mapping := range s.mappings {
		_ = s.commands.Encode(mappingCommand{Mapping: mapping})
	}
}

// run keeps a process running until ctx ends.
func (s *supervisor) run(ctx context.Context, handleUnmapped func(packet.Packet)) {
	for err := s.runProcess(ctx, handleUnmapped); ctx.Err() == nil; err = s.runProcess(ctx, handleUnmapped) {
		s.logger.Warn("restarting the TUN supervisor", "error", err)
		time.Sleep(supervisorLinger)
	}
}

func (s *supervisor) runProcess(ctx context.Context, handleUnmapped func(packet.Packet)) error {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return os.NewSyscallError("socketpair", err)
	}
	_ = unix.SetsockoptInt(pair[1], unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, packetBufferSize)
	packets, remoteEnd := os.NewFile(uintptr(pair[0]), "packets"), os.NewFile(uintptr(pair[1]), "packets")
	defer packets.Close()
	// This path names the running program even after an upgrade has replaced its file.
	process := exec.CommandContext(ctx, "/proc/self/exe", SupervisorCommand)
	process.Args[0], process.Env = os.Args[0], []string{}
	process.ExtraFiles, process.SysProcAttr = []*os.File{s.device.File, remoteEnd}, &syscall.SysProcAttr{Setsid: true}
	input, err := process.StdinPipe()
	if err == nil {
		process.Cancel, process.WaitDelay = input.Close, 4*supervisorLinger
		err = process.Start()
	}
	if _ = remoteEnd.Close(); err != nil {
		return err
	}
	s.sendAllMappings(input)
	for buffer := make([]byte, packet.MaxSize); ; {
		size, err := packets.Read(buffer)
		if err != nil {
			return process.Wait()
		}
		if p, isValid := packet.Parse(buffer[:size]); isValid {
			handleUnmapped(p)
		}
	}
}
