// Package service lets a server process pass its listeners to a new process of the same command, and reports to systemd.
package service

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"golang.org/x/sys/unix"
)

const (
	// successorVariable is set for a process that inherits a pipe at readyDescriptor, and the listeners after it.
	successorVariable = "PLENUM_SUCCESSOR"
	readyDescriptor   = 3
	startTimeout      = 30 * time.Second
)

// Process is the running process. Only one goroutine may use it.
type Process struct {
	// executable is resolved at the start, so that it names the new file after an upgrade.
	executable string
	listeners  []*net.TCPListener
	// readyPipe is nil unless the process has a predecessor.
	readyPipe    *os.File
	hasSuccessor atomic.Bool
}

// NewProcess may be called once.
func NewProcess() (*Process, error) {
	executable, err := os.Executable()
	p := &Process{executable: executable}
	if os.Getenv(successorVariable) != "" {
		p.readyPipe = os.NewFile(readyDescriptor, "ready pipe")
	}
	return p, err
}

// Listen returns a TCP listener on address. A successor gets those of its predecessor, in the same order.
func (p *Process) Listen(address string) (listener net.Listener, err error) {
	if p.readyPipe == nil {
		listener, err = net.Listen("tcp", address)
	} else {
		file := os.NewFile(uintptr(readyDescriptor+1+len(p.listeners)), address)
		defer file.Close()
		listener, err = net.FileListener(file)
	}
	if err != nil {
		return nil, err
	}
	p.listeners = append(p.listeners, listener.(*net.TCPListener))
	return listener, nil
}

// ReportReady tells systemd and the predecessor that the process serves. It then satisfies systemd's watchdog for as long
// as the result of getProgress grows.
func (p *Process) ReportReady(getProgress func() int64) {
	// Without systemd these calls do nothing, and after an error systemd's own timeouts apply.
	_, _ = daemon.SdNotify(false, fmt.Sprintf("MAINPID=%d\n%s", os.Getpid(), daemon.SdNotifyReady))
	if p.readyPipe != nil {
		_, _ = p.readyPipe.Write([]byte{0})
		p.readyPipe.Close()
	}
	timeout, _ := daemon.SdWatchdogEnabled(false)
	if timeout == 0 {
		return
	}
	go func() {
		for previous := int64(-1); !p.hasSuccessor.Load(); time.Sleep(timeout / 4) {
			if progress := getProgress(); progress > previous {
				previous = progress
				_, _ = daemon.SdNotify(false, daemon.SdNotifyWatchdog)
			}
		}
	}()
}

// StartSuccessor runs the command again, and returns once that process has called ReportReady. Both then accept
// connections, until this one closes its listeners.
func (p *Process) StartSuccessor(ctx context.Context) error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	command, err := p.startCommand(writer)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { reader.Close() })()
	if _, err := reader.Read(make([]byte, 1)); err != nil {
		if ctx.Err() != nil {
			_ = command.Process.Kill() // Wait has the outcome.
		}
		return fmt.Errorf("the new process of %s ended before it was ready: %w", p.executable, command.Wait())
	}
	p.hasSuccessor.Store(true)
	go func() { _ = command.Wait() }() // Another restart may end it before this process.
	return nil
}

// startCommand closes readyPipe.
func (p *Process) startCommand(readyPipe *os.File) (*exec.Cmd, error) {
	command := exec.Command(p.executable, os.Args[1:]...)
	command.Stdout, command.Stderr, command.ExtraFiles = os.Stdout, os.Stderr, []*os.File{readyPipe}
	isForThisProcess := func(variable string) bool { return strings.HasPrefix(variable, "WATCHDOG_PID=") }
	command.Env = append(slices.DeleteFunc(os.Environ(), isForThisProcess), successorVariable+"=1")
	defer func() {
		for _, file := range command.ExtraFiles {
			file.Close()
		}
	}()
	for _, listener := range p.listeners {
		file, err := duplicateListener(listener)
		if err != nil {
			return nil, err
		}
		command.ExtraFiles = append(command.ExtraFiles, file)
	}
	return command, command.Start()
}

// duplicateListener avoids TCPListener.File, with which os/exec would make the socket blocking in both processes.
func duplicateListener(listener syscall.Conn) (*os.File, error) {
	raw, err := listener.SyscallConn()
	if err != nil {
		return nil, err
	}
	var duplicate int
	if err := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) }); err != nil {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("duplicate a listener: %w", err)
	}
	return os.NewFile(uintptr(duplicate), "listener"), nil
}
