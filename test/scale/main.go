// Command scale runs one machine's part of the scale test. All machines run it with the
// same steps, and it prints one verdict for each case. See README.md.
package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

// options are equal on all machines, apart from index and the paths.
type options struct {
	clusterDirectory, outputDirectory, plenumPath string
	index, generatorCount, runCount, gatewayPort  int
	objectCount                                   uint64
	loadScale                                     float64
	phaseDuration, periodDuration, timeLimit      time.Duration
	scanSize, healthPath                          string
	isScattered, hasLabSpacing, isLoadWarm        bool
}

// steps begin and end with all nodes running.
var steps = map[string]func(*machine, context.Context){
	"seed":       (*machine).runSeed,
	"catch-up":   (*machine).runCatchUp,
	"empty-disk": (*machine).runEmptyDisk,
	"restart":    (*machine).runRestart,
	"day":        (*machine).runDay,
	"expiry":     (*machine).runExpiry,
	"tombstones": (*machine).runTombstones,
	"scan":       (*machine).runScan,
}

func newRootCommand() *cobra.Command {
	var o options
	stepNames := slices.Sorted(maps.Keys(steps))
	command := &cobra.Command{
		Use: "scale STEP...", Short: "Run one machine's part of these steps: " + strings.Join(stepNames, ", "),
		ValidArgs: stepNames, Args: cobra.MatchAll(cobra.MinimumNArgs(1), cobra.OnlyValidArgs), SilenceUsage: true,
		RunE: func(command *cobra.Command, names []string) error {
			m, err := newMachine(o)
			if err != nil {
				return err
			}
			ctx := command.Context()
			m.joinCluster(ctx)
			for _, name := range names {
				m.logger.Info("step", "name", name)
				steps[name](m, ctx)
			}
			m.stopCluster(ctx)
			if m.wrongCount > 0 {
				return fmt.Errorf("%d cases had wrong answers", m.wrongCount)
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&o.clusterDirectory, "cluster", "", "a copy of the directory that plenum init wrote; a server keeps its data there")
	flags.StringVar(&o.outputDirectory, "output", "", "new directory for logs and results; its base name identifies the run, and is equal on all machines")
	flags.StringVar(&o.plenumPath, "plenum", "plenum", "the plenum binary, built with the tag testhooks")
	flags.IntVar(&o.index, "index", -1, "this machine: the members in the order of their names from 0, and then the generators")
	flags.IntVar(&o.generatorCount, "generators", 1, "number of load generators")
	flags.Uint64Var(&o.objectCount, "objects", 180_000_000, "objects on each node, rounded down to a multiple of 1,440")
	flags.BoolVar(&o.isScattered, "scattered", false, "seed overwrites and deletes of random keys, not in key order")
	flags.BoolVar(&o.hasLabSpacing, "lab-spacing", false, "seed the recent writes with versions 250 µs apart, not 4 µs")
	flags.BoolVar(&o.isLoadWarm, "warm", false, "start the load half a phase before a catch-up; needs --health-path or --gateway-port")
	flags.Float64Var(&o.loadScale, "load", 1, "factor on the lab's request rate and connection count")
	flags.IntVar(&o.runCount, "runs", 3, "repetitions of a catch-up, a restart and a divergence")
	flags.DurationVar(&o.phaseDuration, "phase", time.Minute, "length of a measurement of the healthy cluster")
	flags.DurationVar(&o.periodDuration, "period", 10*time.Minute, "time between two of the day's six faults")
	flags.DurationVar(&o.timeLimit, "time-limit", 30*time.Minute, "time after which a catch-up or an expiry is reported as unfinished")
	flags.StringVar(&o.scanSize, "scan-size", "256MiB", "size of the scan that the day uploads and downloads")
	flags.StringVar(&o.healthPath, "health-path", "", "a node gets no load while it fails this health check")
	flags.IntVar(&o.gatewayPort, "gateway-port", 0, "each generator sends the load through a gateway of its own, on the loopback ports from this one")
	command.AddCommand(newSeedNodeCommand())
	return command
}

func main() {
	if newRootCommand().Execute() != nil {
		os.Exit(1)
	}
}
