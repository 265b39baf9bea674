package main

import (
	"context"
	"os"
	"syscall"
	"time"
)

type fault string

const (
	// A killed node votes as soon as it has started, and then catches up.
	faultKill fault = "kill"
	// A rebooted node has lost its witness, and recovers before it votes.
	faultReboot fault = "reboot"
	// A paused node is silent, as one behind a broken link is.
	faultPause fault = "pause"
)

// injectFault takes this machine's node down for duration. It returns the time until the node serves and votes again.
func (m *machine) injectFault(ctx context.Context, kind fault, duration time.Duration) time.Duration {
	m.logger.Info("fault", "kind", kind, "duration", duration)
	started := time.Now()
	if kind == faultPause {
		m.exitOnError(m.server.process.Process.Signal(syscall.SIGSTOP))
		time.Sleep(duration)
		m.exitOnError(m.server.process.Process.Signal(syscall.SIGCONT))
	} else {
		if m.stopNode(syscall.SIGKILL); kind == faultReboot {
			m.exitOnError(os.Remove(m.findWitnessPath()))
		}
		time.Sleep(duration)
		m.startNode()
	}
	m.waitForProbe(ctx, m.addresses[m.index], "/-/ready")
	m.server.downtimes = append(m.server.downtimes, interval{started, time.Now()})
	m.waitForProbe(ctx, m.addresses[m.index], "/-/voting")
	m.logger.Info("voting again", "seconds", (time.Since(started) - duration).Seconds())
	return time.Since(started)
}
