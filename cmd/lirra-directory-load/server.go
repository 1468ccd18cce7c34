//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"runtime/pprof"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/identity"
)

// runServer prints the address of a replica with default limits, and serves until standard input ends.
func runServer(ctx context.Context, o options) error {
	network, err := newNetwork(o)
	if err != nil {
		return err
	}
	server, err := directory.Listen(directory.Config{
		Key: network.directoryKey, Store: identity.NewStaticManifestStore(network.manifest), Address: netip.MustParseAddrPort("127.0.0.1:0"),
	})
	if err != nil {
		return err
	}
	if o.profilePath != "" {
		file, err := os.Create(o.profilePath)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, os.Stdin) // An error also means that the parent has exited.
	}()
	fmt.Println(server.GetAddress())
	return server.Run(ctx)
}

type serverProcess struct {
	command *exec.Cmd
	input   io.Closer
	address netip.AddrPort
}

// reserveCores returns count cores for the server, and moves this process to the others if there are any.
func reserveCores(count int) (string, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return "", err
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	if len(cores) < count {
		return "", fmt.Errorf("-cores is %d, but only %d are available", count, len(cores))
	}
	if len(cores) > count {
		if output, err := exec.Command("taskset", "-apc", strings.Join(cores[count:], ","), strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
			return "", fmt.Errorf("taskset: %w: %s", err, output)
		}
	}
	return strings.Join(cores[:count], ","), nil
}

func startServer(o options) (*serverProcess, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cores, err := reserveCores(o.coreCount)
	if err != nil {
		return nil, err
	}
	server := &serverProcess{command: exec.Command("taskset", "-c", cores, executable, "-server",
		"-relays", strconv.Itoa(o.relayCount), "-seed", strconv.FormatUint(o.seed, 10), "-cpu-profile", o.profilePath)}
	server.command.Stderr = os.Stderr
	output, err := server.command.StdoutPipe()
	if err == nil {
		server.input, err = server.command.StdinPipe()
	}
	if err == nil {
		err = server.command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start the server: %w", err)
	}
	var address string
	if _, err = fmt.Fscanln(output, &address); err == nil {
		server.address, err = netip.ParseAddrPort(address)
	}
	if err != nil {
		return nil, fmt.Errorf("read the server's address: %w", errors.Join(err, server.stop()))
	}
	return server, nil
}

func (s *serverProcess) stop() error { return errors.Join(s.input.Close(), s.command.Wait()) }

// getCPUTime returns the server's user and kernel time.
func (s *serverProcess) getCPUTime() time.Duration {
	var value unix.Timespec
	clockID := int32(^s.command.Process.Pid<<3 | 2) // As clock_getcpuclockid(3) computes it.
	_ = unix.ClockGettime(clockID, &value)          // It fails only if the server has exited, which stop reports.
	return time.Duration(value.Nano())
}
