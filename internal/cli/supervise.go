package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"plenum/internal/admin"
	"plenum/internal/config"
)

const (
	votePollInterval = 50 * time.Millisecond
	// waitNoticeInterval is how often dev says which node it is waiting for.
	waitNoticeInterval = 10 * time.Second
	// stopTimeout is how long a node may drain before it is killed.
	stopTimeout = 10 * time.Second
	// minCPUsPerNode lets a node answer queries while it hashes an upload.
	minCPUsPerNode = 2
)

// devNode is one node of a dev cluster.
type devNode struct {
	configPath, logPath string
	settings            *config.Config
	// isRemoved is set by isReady.
	isRemoved bool
}

// runProcess runs the node as a child process until it exits or ctx ends. The nodes divide the
// CPUs unless GOMAXPROCS is set, because idle threads that look for work would delay the other nodes.
func (n *devNode) runProcess(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(n.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	process := exec.CommandContext(ctx, executable, "serve", "--config", n.configPath)
	cpuShare := max(minCPUsPerNode, (runtime.GOMAXPROCS(0)-1)/len(n.settings.Members)+1)
	process.Env = append([]string{fmt.Sprint("GOMAXPROCS=", cpuShare)}, os.Environ()...)
	process.Stdout, process.Stderr = log, log
	process.Cancel = func() error { return process.Process.Signal(syscall.SIGTERM) }
	process.WaitDelay = stopTimeout
	// Setpgid keeps Ctrl-C from reaching the child as a second signal. Pdeathsig
	// fires when the starting thread ends, so that thread is locked.
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return process.Run()
}

// superviseNodes runs nodes until ctx ends. It calls onReady once all of them
// vote and are ready. A node's exit is an error before that, and is only reported afterwards.
func superviseNodes(ctx context.Context, nodes []*devNode, output io.Writer, onReady func() error) error {
	var processes sync.WaitGroup
	defer processes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type nodeExit struct {
		*devNode
		outcome string
	}
	exits := make(chan nodeExit, len(nodes))
	for _, member := range nodes {
		processes.Go(func() {
			outcome := "exit status 0"
			if err := member.runProcess(ctx); err != nil {
				outcome = err.Error()
			}
			exits <- nodeExit{member, outcome}
		})
	}
	pending := slices.Clone(nodes)
	poll, notice := time.NewTicker(votePollInterval), time.NewTicker(waitNoticeInterval)
	defer poll.Stop()
	defer notice.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case exit := <-exits:
			if ctx.Err() != nil {
				return nil
			}
			if len(pending) > 0 {
				return fmt.Errorf("%s exited (%s) before the cluster was ready; %s ends with: %s",
					exit.settings.Name, exit.outcome, exit.logPath, readLastLine(exit.logPath))
			}
			fmt.Fprintf(output, "%s exited (%s); see %s. Restart it with: plenum serve --config %s\n",
				exit.settings.Name, exit.outcome, exit.logPath, quoteShell(exit.configPath))
		case <-notice.C:
			var names []string
			for _, member := range pending {
				names = append(names, member.settings.Name)
			}
			fmt.Fprintf(output, "Waiting for %s to vote; see: plenum status --config %s\n", strings.Join(names, ", "), quoteShell(pending[0].configPath))
		case <-poll.C:
			pending = slices.DeleteFunc(pending, func(member *devNode) bool { return member.isReady(ctx) })
			if len(pending) > 0 {
				continue
			}
			poll.Stop()
			notice.Stop()
			if err := onReady(); err != nil {
				return err
			}
		}
	}
}

// readLastLine returns the last line of a file, or the error of reading it.
func readLastLine(path string) string {
	content, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	text := strings.TrimSpace(string(content))
	return text[strings.LastIndexByte(text, '\n')+1:]
}

// isReady reports whether the node serves quorum requests and sees every member vote, or has been removed.
func (n *devNode) isReady(ctx context.Context) bool {
	status, err := newAdminClient(n.settings).GetStatus(ctx)
	n.isRemoved = err == nil && status.IsRemoved
	return n.isRemoved || err == nil && status.Ready && !slices.ContainsFunc(status.Nodes, func(member admin.NodeStatus) bool { return member.State != admin.StateVoting })
}
