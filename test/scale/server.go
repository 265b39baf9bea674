package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"plenum/internal/admin"
)

// server is the state of a machine that runs a node.
type server struct {
	process *exec.Cmd
	// exited is closed when process has ended.
	exited     chan struct{}
	isStopping atomic.Bool
	downtimes  []interval

	mutex   sync.Mutex
	samples []sample
}

func (s *server) isRunning() bool {
	select {
	case <-s.exited:
		return false
	default:
		return true
	}
}

type interval struct{ Start, End time.Time }

func (i interval) contains(instant time.Time) bool {
	return !instant.Before(i.Start) && !instant.After(i.End)
}

var localClient = http.Client{Timeout: attemptTimeout, Transport: &http.Transport{}}

// newPlenumCommand returns a command that is killed when this process ends.
func (m *machine) newPlenumCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(m.plenumPath, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Env = append(os.Environ(), "AWS_REGION="+m.settings.S3.Region,
		"AWS_ACCESS_KEY_ID="+m.settings.Cluster.RootAccessKeyID, "AWS_SECRET_ACCESS_KEY="+m.settings.Cluster.RootSecretAccessKey)
	return command
}

// openLog opens a file of the output directory for appending.
func (m *machine) openLog(name string) *os.File {
	file, err := os.OpenFile(filepath.Join(m.outputDirectory, name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	m.exitOnError(err)
	return file
}

// getNodePath returns the path of name in the directory of the node's configuration file.
func (m *machine) getNodePath(name string) string {
	return filepath.Join(filepath.Dir(m.configPath), name)
}

// startNode does not wait for the node. The run fails if the node ends by itself.
func (m *machine) startNode() {
	log, s := m.openLog("node.log"), m.server
	defer log.Close()
	process, exited := m.newPlenumCommand("serve", "--config", m.configPath), make(chan struct{})
	process.Env = append(process.Env, "PLENUM_REPLICA_SOCKET="+m.getNodePath("socket"))
	if !m.isSeeded() {
		process.Env = append(process.Env, "PLENUM_CLOCK_OFFSET="+(-m.history.getOutageDuration()).String())
	}
	process.Stderr = log
	m.exitOnError(process.Start())
	s.process, s.exited = process, exited
	go func() {
		defer close(exited)
		if err := process.Wait(); !s.isStopping.Swap(false) {
			m.exitOnError(errors.Join(fmt.Errorf("the node has ended; see %s", log.Name()), err))
		}
	}()
}

func (m *machine) stopNode(signal syscall.Signal) {
	m.server.isStopping.Store(true)
	m.exitOnError(m.server.process.Process.Signal(signal))
	<-m.server.exited
}

// waitForProbe waits until the server at address answers a GET of path with 200.
func (m *machine) waitForProbe(ctx context.Context, address, path string) {
	m.exitOnError(pollUntil(ctx, waitTimeout, func() error {
		response, err := localClient.Get("http://" + address + path)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s has status %d", path, response.StatusCode)
		}
		return nil
	}))
}

// findWitnessPath returns the path of the node's witness file.
func (m *machine) findWitnessPath() string {
	directory := m.settings.Storage.WitnessDirectory
	if directory == "" {
		directory = fmt.Sprintf("/dev/shm/plenum-%d*", os.Geteuid())
	}
	pattern := filepath.Join(directory, m.settings.Cluster.ID+"-"+m.settings.Name+"-*")
	paths, err := filepath.Glob(pattern)
	if err == nil && len(paths) != 1 {
		err = fmt.Errorf("expected one witness %s, found %q", pattern, paths)
	}
	m.exitOnError(err)
	return paths[0]
}

func (m *machine) getStatus(ctx context.Context) (*admin.Status, error) {
	return admin.NewClient(m.settings.Admin.Listen, m.settings.Cluster.AdminToken).GetStatus(ctx)
}

// pollStatus is pollUntil for a condition on the status of this machine's node.
func (m *machine) pollStatus(ctx context.Context, timeout time.Duration, check func(*admin.Status) error) error {
	return pollUntil(ctx, timeout, func() error {
		status, err := m.getStatus(ctx)
		if err != nil {
			return err
		}
		return check(status)
	})
}

// checkSettled returns nil if all members vote, and have equal digests and no tombstones.
func checkSettled(status *admin.Status) error {
	first := status.Nodes[0]
	index := slices.IndexFunc(status.Nodes, func(node admin.NodeStatus) bool {
		return node.State != admin.StateVoting || node.Digest != first.Digest || node.TombstoneCount > 0
	})
	if index < 0 {
		return nil
	}
	node := status.Nodes[index]
	return fmt.Errorf("%s is %s with %d tombstones and digest %q; %s has digest %q",
		node.Name, node.State, node.TombstoneCount, node.Digest, first.Name, first.Digest)
}

// waitUntilSettled is a barrier that needs a pause in the load, because it compares whole digests.
func (m *machine) waitUntilSettled(ctx context.Context) {
	m.waitForMachines(ctx)
	if started := time.Now(); m.server != nil {
		m.exitOnError(m.pollStatus(ctx, waitTimeout, checkSettled))
		m.logger.Info("settled", "seconds", int(time.Since(started).Seconds()))
	}
	m.waitForMachines(ctx)
}
