//go:build !portable

package supervisor

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A client sends upgradeRequest, and gets upgradeSuccess or an error message.
	upgradeRequest, upgradeSuccess = "upgrade\n", "upgraded\n"
	checkTimeout                   = 20 * time.Second
	requestTimeout                 = time.Minute
)

// upgrade is a request to replace the serving process by program.
type upgrade struct {
	program *program
	conn    *net.UnixConn
}

// RequestUpgrade makes the supervisor at address run the program that is now installed, and returns once that serves.
func RequestUpgrade(ctx context.Context, address string) error {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", address)
	if err != nil {
		return fmt.Errorf("reach the gateway's main process, which must be in this network namespace: %w", err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	_ = conn.SetDeadline(time.Now().Add(requestTimeout))
	_, _ = io.WriteString(conn, upgradeRequest) // The response explains a refusal.
	switch response, err := io.ReadAll(conn); {
	case string(response) == upgradeSuccess:
		return nil
	case len(response) > 0:
		return errors.New(string(response))
	default:
		return errors.Join(errors.New("the gateway's main process gave no answer"), err)
	}
}

// listenForUpgrades uses an abstract socket, which needs no writable disk. Its name is random, so that no other user can take it first.
func (s *supervisor) listenForUpgrades() error {
	s.upgradeAddress = "@lirra-upgrade-" + rand.Text()
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: s.upgradeAddress})
	if err != nil {
		return err
	}
	go func() {
		for {
			conn, err := listener.AcceptUnix()
			if err != nil {
				time.Sleep(minStartInterval) // The sockets of a restart may be using all descriptors.
			} else if program, err := s.prepareUpgrade(conn); err != nil {
				sendResponse(conn, err.Error())
			} else {
				s.upgrades <- &upgrade{program, conn}
			}
		}
	}()
	return nil
}

// prepareUpgrade reads a request, and returns the installed program if that accepts the gateway's settings.
func (s *supervisor) prepareUpgrade(conn *net.UnixConn) (*program, error) {
	if err := checkPeer(conn); err != nil {
		return nil, err
	}
	_ = conn.SetReadDeadline(time.Now().Add(checkTimeout))
	request := make([]byte, len(upgradeRequest))
	if _, err := io.ReadFull(conn, request); err != nil || string(request) != upgradeRequest {
		return nil, fmt.Errorf("expected the request %q, got %q", upgradeRequest, request)
	}
	// Unlike os.Executable, this follows a symbolic link that has changed since the start.
	path, err := exec.LookPath(os.Args[0])
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
	defer cancel()
	check := exec.CommandContext(ctx, path, os.Args[1:]...)
	check.Env, check.WaitDelay = append(os.Environ(), roleVariable+"="+roleCheck), time.Second
	s.checkMutex.Lock()
	defer s.checkMutex.Unlock()
	if output, err := check.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%s cannot replace the gateway, which continues unchanged: %w\n%s", path, err, bytes.TrimSpace(output))
	}
	return openProgram(path, s.configPath)
}

// checkPeer admits root and the gateway's own user.
func checkPeer(conn *net.UnixConn) error {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var peer *unix.Ucred
	controlError := rawConn.Control(func(fd uintptr) { peer, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	if err = errors.Join(controlError, err); err == nil && peer.Uid != 0 && int(peer.Uid) != os.Geteuid() {
		err = fmt.Errorf("user %d may not upgrade a gateway of user %d", peer.Uid, os.Geteuid())
	}
	return err
}

func sendResponse(conn *net.UnixConn, response string) {
	_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
	_, _ = io.WriteString(conn, response) // The client may have left.
	_ = conn.Close()
}

// finishUpgrade answers the request in progress, if there is one, and closes the program that is not in use.
func (s *supervisor) finishUpgrade(err error) {
	if s.upgrade == nil {
		return
	}
	response := upgradeSuccess
	if err != nil {
		response = err.Error()
	}
	sendResponse(s.upgrade.conn, response)
	s.upgrade.program.close()
	s.upgrade = nil
}
