package main

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/config"
	"plenum/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// runMachines runs steps on seven servers and a generator, and returns the name of each case with its verdict row.
func runMachines(t *testing.T, program string, steps ...string) map[string]string {
	directory, basePort := t.TempDir(), harness.ReservePorts(t)
	members := make([]config.Member, 7)
	for index := range members {
		members[index] = config.Member{Name: fmt.Sprintf("n%d", index), Host: "127.0.0.1", Port: basePort + index}
	}
	configs, err := config.Generate(members)
	require.NoError(t, err)
	for _, settings := range configs {
		settings.Storage.WitnessDirectory = filepath.Join(directory, "witness")
		settings.Repair.TombstoneGrace.Duration = 100 * time.Millisecond // Every step waits for a collection.
	}
	require.NoError(t, config.WriteCluster(directory, members, configs))

	outputs, exits := make([]bytes.Buffer, len(members)+1), make(chan error, len(members)+1)
	for index := range outputs {
		// A relative --cluster keeps the path of a node's socket within its length limit.
		command := exec.CommandContext(t.Context(), program, append([]string{
			"--cluster", ".", "--output", filepath.Join(t.TempDir(), "run"), "--plenum", harness.Binary, "--index", strconv.Itoa(index),
			"--objects", "14400", "--load", "0.01", "--runs", "2", "--phase", "1s", "--period", "1s", "--scan-size", "9MiB",
		}, steps...)...)
		command.Dir, command.Stdout, command.Stderr = directory, &outputs[index], t.Output()
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(t, command.Start())
		var exited sync.WaitGroup
		exited.Go(func() { exits <- command.Wait() })
		t.Cleanup(exited.Wait)
	}
	for range outputs {
		require.NoError(t, <-exits)
	}
	rows := map[string]string{}
	for _, match := range regexp.MustCompile(`(?m)^\| (.*?) \| (?:met|missed) \| (.*) \|$`).FindAllStringSubmatch(outputs[len(members)].String(), -1) {
		rows[match[1]] = match[2]
	}
	return rows
}

func TestAllCasesRunWithoutWrongAnswersAtSmallSize(t *testing.T) {
	program := filepath.Join(t.TempDir(), "scale")
	output, err := exec.Command("go", "build", "-o", program, ".").CombinedOutput()
	require.NoError(t, err, "%s", output)

	t.Run("lagging", func(t *testing.T) {
		t.Parallel()
		rows := runMachines(t, program, "catch-up", "empty-disk", "restart", "tombstones")
		require.Len(t, rows, 5, "%v", rows)
		require.Contains(t, rows["catch-up 1"], "6400 records")
		require.Contains(t, rows["catch-up 2"], "6400 records")
		require.Contains(t, rows["restart"], "repair of 30 keys")
		require.Contains(t, rows["tombstones"], "through the returning node: DeleteBucket")
	})
	t.Run("lab spacing", func(t *testing.T) {
		t.Parallel()
		rows := runMachines(t, program, "--lab-spacing", "--warm", "--health-path", "/-/current", "--runs", "1", "catch-up", "scan")
		require.Regexp(t, "6400 records.*worst second", rows["catch-up 1"])
		require.Contains(t, rows["scan"], "7 stores")
	})
	t.Run("complete", func(t *testing.T) {
		t.Parallel()
		rows := runMachines(t, program, "--scattered", "seed", "day", "expiry", "scan")
		require.Len(t, rows, 3, "%v", rows)
		require.Regexp(t, "6 faults, [0-9]+ scan transfers, [1-9][0-9]+ recorded operations", rows["day"])
		require.Contains(t, rows["expiry"], "3200 objects")
		require.Contains(t, rows["scan"], "7 stores")
	})
}
