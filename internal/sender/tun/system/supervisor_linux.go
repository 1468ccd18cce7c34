package system

import (
	"context"
	"encoding/gob"
	"errors"
	"io"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"slices"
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
	// supervisorExitTimeout adds the time in which it repeats the resets that were lost.
	supervisorExitTimeout = 4 * time.Second
	// packetBufferSize holds a burst of datagrams and SYNs on their way to the sender.
	packetBufferSize = 4 << 20
	// The supervisor's descriptors follow standard error.
	deviceDescriptor, packetDescriptor = 3, 4
)

// mappingOperation selects the method of tun.Translator that a mappingCommand calls.
type mappingOperation uint8

const (
	addMappingOperation mappingOperation = iota
	removeMappingOperation
	resetConnectionOperation
)

// mappingCommand is an element of a message on the supervisor's standard input. The first message restores the
// state of the previous process. Standard output has the rewrite.Endpoints of each completed reset.
type mappingCommand struct {
	Operation mappingOperation
	Mapping   rewrite.Mapping
	SYN       []byte
}

// RunSupervisor is the main function of the process that rewrites packets. When the sender dies, even
// by SIGKILL, the kernel resets the sender's sockets, and this process delivers those resets.
func RunSupervisor() error {
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
	input, output := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	device := rewrite.Device{File: os.NewFile(deviceDescriptor, devicePath), Framing: rewrite.FramingVirtio}
	rewriter := rewrite.NewRewriter(device)
	// A paused sender must not block the rewriter.
	rewriter.HandleResetCompleted = func(original rewrite.Endpoints) { go func() { _ = output.Encode(original) }() }
	// The device's queue may hold packets of the previous process's mappings.
	if err := applyCommands(input, rewriter); err != nil {
		return err
	}
	results := make(chan error, 2)
	go func() {
		results <- rewriter.Run(func(p packet.Packet) {
			_, _ = unix.Write(packetDescriptor, p.Bytes) // A full buffer drops the packet.
		})
	}()
	go func() {
		for applyCommands(input, rewriter) == nil {
		}
		time.Sleep(supervisorLinger)
		rewriter.ResetAllConnections()
		setPersistence(device.File.Fd(), 0)
		results <- nil
	}()
	return <-results
}

// applyCommands reads one message.
func applyCommands(input *gob.Decoder, rewriter *rewrite.Rewriter) error {
	var commands []mappingCommand
	if err := input.Decode(&commands); err != nil {
		return err
	}
	for _, command := range commands {
		switch command.Operation {
		case addMappingOperation:
			rewriter.AddMapping(command.Mapping, command.SYN)
		case removeMappingOperation:
			rewriter.RemoveMapping(command.Mapping)
		case resetConnectionOperation:
			rewriter.ResetConnection(command.Mapping.Original)
		}
	}
	return nil
}

// supervisor is the sender's handle of the RunSupervisor process. It implements tun.Translator.
type supervisor struct {
	device rewrite.Device
	logger *slog.Logger

	mutex sync.Mutex
	// state has the mapping or the incomplete reset of each connection, from which a restarted process continues.
	state map[rewrite.Endpoints]mappingCommand
	// A write to commands fails only while the process is being restarted.
	commands *gob.Encoder
}

func newSupervisor(device rewrite.Device, logger *slog.Logger) *supervisor {
	return &supervisor{device: device, logger: logger, state: map[rewrite.Endpoints]mappingCommand{}, commands: gob.NewEncoder(io.Discard)}
}

func (s *supervisor) AddMapping(mapping rewrite.Mapping, syn []byte) {
	s.sendCommand(addMappingOperation, mapping, syn)
}

func (s *supervisor) RemoveMapping(mapping rewrite.Mapping) {
	s.sendCommand(removeMappingOperation, mapping, nil)
}

func (s *supervisor) ResetConnection(original rewrite.Endpoints) {
	s.sendCommand(resetConnectionOperation, rewrite.Mapping{Original: original}, nil)
}

func (s *supervisor) sendCommand(operation mappingOperation, mapping rewrite.Mapping, syn []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if operation == removeMappingOperation {
		delete(s.state, mapping.Original)
	} else {
		s.state[mapping.Original] = mappingCommand{Operation: operation, Mapping: mapping}
	}
	_ = s.commands.Encode([]mappingCommand{{operation, mapping, syn}})
}

func (s *supervisor) sendAllMappings(input io.Writer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.commands = gob.NewEncoder(input)
	_ = s.commands.Encode(slices.Collect(maps.Values(s.state)))
}

func (s *supervisor) readCompletedResets(output io.Reader) {
	for decoder := gob.NewDecoder(output); ; {
		var original rewrite.Endpoints
		if decoder.Decode(&original) != nil {
			return
		}
		s.mutex.Lock()
		if s.state[original].Operation == resetConnectionOperation {
			delete(s.state, original)
		}
		s.mutex.Unlock()
	}
}

// run keeps a process running until ctx ends. It then resets the connections that no process has.
func (s *supervisor) run(ctx context.Context, handleUnmapped func(packet.Packet)) {
	for err := s.runProcess(ctx, handleUnmapped); ctx.Err() == nil; err = s.runProcess(ctx, handleUnmapped) {
		s.logger.Warn("restarting the TUN supervisor", "error", err)
		time.Sleep(supervisorLinger)
	}
	s.mutex.Lock()
	remaining := slices.Collect(maps.Keys(s.state))
	s.mutex.Unlock()
	rewrite.ResetConnections(s.device, remaining)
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
	input, inputError := process.StdinPipe()
	output, outputError := process.StdoutPipe()
	if err = errors.Join(inputError, outputError); err == nil {
		process.Cancel, process.WaitDelay = input.Close, supervisorExitTimeout
		err = process.Start()
	}
	if _ = remoteEnd.Close(); err != nil {
		return err
	}
	s.sendAllMappings(input)
	go s.readCompletedResets(output)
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
