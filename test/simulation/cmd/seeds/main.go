// Command seeds runs seeds of the simulation on all cores, each in a process that
// gives the same history every time. Run it from inside the module.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"plenum/test/simulation/replay"
)

type options struct {
	first, count    uint64
	parallelism     int
	outputDirectory string
	hasNodeLogs     bool
}

func main() {
	var o options
	command := &cobra.Command{
		Use: "seeds", Short: "Run seeds of the simulation; exit with status 1 if one fails",
		Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error { return runSeeds(command.Context(), o) },
	}
	flags := command.Flags()
	flags.Uint64Var(&o.first, "first", 1, "first seed")
	flags.Uint64Var(&o.count, "count", 10_000, "number of seeds")
	flags.IntVar(&o.parallelism, "parallel", 0, "number of processes (default: one per core)")
	flags.StringVar(&o.outputDirectory, "output", filepath.Join(os.TempDir(), "plenum-seeds"),
		"directory for the output of each failing seed, and of a single seed")
	flags.BoolVar(&o.hasNodeLogs, "node-logs", false, "include the nodes' logs in that output")

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := command.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func runSeeds(ctx context.Context, o options) error {
	if o.count == 0 || o.parallelism < 0 {
		return fmt.Errorf("--count is %d and --parallel is %d, expected positive numbers", o.count, o.parallelism)
	}
	if err := os.MkdirAll(o.outputDirectory, 0o700); err != nil {
		return err
	}
	buildDirectory, err := os.MkdirTemp("", "plenum-simulation-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(buildDirectory)
	binary, err := replay.Build(ctx, buildDirectory)
	if err != nil {
		return err
	}

	flags := []string{fmt.Sprint("-node-logs=", o.hasNodeLogs), fmt.Sprint("-history=", o.count == 1)}
	var mutex sync.Mutex
	var failedSeeds []uint64
	finishedCount, started := 0, time.Now()
	err = replay.ForEachSeed(ctx, o.first, o.count, o.parallelism, func(seed uint64) error {
		result := binary.RunSeed(ctx, seed, flags...)
		mutex.Lock()
		defer mutex.Unlock()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		finishedCount++
		outcome, path := "passed", filepath.Join(o.outputDirectory, fmt.Sprintf("seed-%d.log", seed))
		if result.Err != nil {
			outcome, failedSeeds = "failed", append(failedSeeds, seed)
		} else if o.count > 1 {
			return nil
		}
		fmt.Printf("seed %d %s: %s\n", seed, outcome, path)
		return os.WriteFile(path, result.Output, 0o600)
	})
	fmt.Printf("ran %d seeds in %v\n", finishedCount, time.Since(started).Round(time.Second))
	if len(failedSeeds) > 0 {
		slices.Sort(failedSeeds)
		return errors.Join(err, fmt.Errorf("%d seeds failed: %v", len(failedSeeds), failedSeeds))
	}
	return err
}
