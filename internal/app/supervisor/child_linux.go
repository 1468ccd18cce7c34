//go:build !portable

package supervisor

import (
	"fmt"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/netio"
)

// handoverTimeout bounds the wait for a keeper that has been stopped.
const handoverTimeout = 4 * time.Second

// child is a serving process, as its supervisor sees it.
type child struct {
	process           *os.Process
	control, handover *net.UnixConn
	// messages is closed after the process's last message.
	messages chan byte
	exits    chan *os.ProcessState
	// isHolding means that the process's keeper has the sockets.
	isHolding, hasStarted bool
}

// createChannel returns the supervisor's end of a socket pair, and the descriptor of the other.
func createChannel() (*net.UnixConn, int, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, 0, os.NewSyscallError("socketpair", err)
	}
	file := os.NewFile(uintptr(pair[0]), "channel")
	defer file.Close()
	conn, err := net.FileConn(file)
	if err != nil {
		_ = unix.Close(pair[1])
		return nil, 0, err
	}
	return conn.(*net.UnixConn), pair[1], nil
}

// startChild runs program with copies of the supervisor's sockets. The calling thread must outlive the child.
func (s *supervisor) startChild(program *program) (_ *child, err error) {
	c := &child{messages: make(chan byte, 2), exits: make(chan *os.ProcessState, 1)}
	files := []uintptr{0, 1, 2, tableFD: uintptr(s.tableFD), programFD: program.executable.Fd(), configFD: program.config.Fd()}
	for fd, conn := range map[int]**net.UnixConn{controlFD: &c.control, handoverFD: &c.handover} {
		var childEnd int
		if *conn, childEnd, err = createChannel(); err != nil {
			return nil, err
		}
		defer unix.Close(childEnd)
		files[fd] = uintptr(childEnd)
	}
	// In ascending order, no descriptor needs a temporary copy, which could exceed the limit.
	slices.Sort(s.sockets)
	for _, fd := range s.sockets {
		files = append(files, uintptr(fd))
	}
	// os.StartProcess would make the sockets blocking.
	pid, err := syscall.ForkExec(fmt.Sprint("/proc/self/fd/", programFD), os.Args, &syscall.ProcAttr{
		Env: append(os.Environ(), fmt.Sprintf("%s=%s %d %d %s", roleVariable, roleServe, len(s.sockets), s.crashCount, s.upgradeAddress),
			fmt.Sprintf("%s=%d", bootTimeVariable, netio.GetBootTime()), fmt.Sprint(lifecycle.ConfigCopyVariable, "=/proc/self/fd/", configFD)),
		Files: files, Sys: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
	})
	if err != nil {
		c.closeChannels()
		return nil, fmt.Errorf("run %s: %w", program.executable.Name(), err)
	}
	c.process, _ = os.FindProcess(pid) // It cannot fail on Linux.
	go c.readMessages()
	go func() {
		state, _ := c.process.Wait() // It fails only for a process that is no child.
		c.exits <- state
	}()
	return c, nil
}

func (c *child) readMessages() {
	defer close(c.messages)
	for {
		var message [1]byte
		if _, err := c.control.Read(message[:]); err != nil {
			return
		}
		c.messages <- message[0]
	}
}

// sendMessage ignores the failure for a process that has just ended.
func (c *child) sendMessage(message byte) { _, _ = c.control.Write([]byte{message}) }

// receiveSockets follows the process's end. When it returns, the keeper has freed the process's ports and has ended too.
func (c *child) receiveSockets() (sockets []int) {
	_ = c.handover.SetDeadline(time.Now().Add(handoverTimeout))
	_, _ = c.handover.Write([]byte{0}) // Without a keeper, the read fails too.
	for control := make([]byte, unix.CmsgSpace(4*maxRightsCount)); ; {
		_, controlSize, _, _, err := c.handover.ReadMsgUnix(make([]byte, 1), control)
		if err != nil {
			return sockets
		}
		messages, _ := unix.ParseSocketControlMessage(control[:controlSize])
		for _, message := range messages {
			received, _ := unix.ParseUnixRights(&message)
			sockets = append(sockets, received...)
		}
	}
}

func (c *child) closeChannels() {
	_ = c.control.Close()
	_ = c.handover.Close()
}
