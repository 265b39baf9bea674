package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"plenum/test/history"
)

func newPlantCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "plant FILE", Args: cobra.ExactArgs(1),
		Short: "Add one error at a time to copies of a verified history; exit with status 1 unless the check reports each",
	}
	count := command.Flags().Uint64("count", 3, "errors of each kind")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		h, err := history.Load(arguments[0])
		if err != nil {
			return err
		}
		if len(history.Check(h).Violations) > 0 {
			return errors.New("the history breaks a promise without a planted error")
		}
		detectedCounts := make([]atomic.Uint64, len(history.PlantedErrors))
		var checks errgroup.Group
		checks.SetLimit(runtime.GOMAXPROCS(0))
		for index, plantedError := range history.PlantedErrors {
			for seed := range *count {
				checks.Go(func() error {
					planted := plantedError.Plant(h, rand.New(rand.NewPCG(seed, uint64(index))))
					if planted != nil && history.Check(planted).HasViolation(plantedError.Rule) {
						detectedCounts[index].Add(1)
					}
					return nil
				})
			}
		}
		err = checks.Wait()
		for index, plantedError := range history.PlantedErrors {
			if plantedError.NeedsVersions && !h.IsVersioned() {
				continue
			}
			fmt.Printf("%d of %d detected: %s\n", detectedCounts[index].Load(), *count, plantedError.Name)
			if detectedCounts[index].Load() < *count {
				err = errors.New("an error was not detected, or the history has no suitable operation; has record verify run?")
			}
		}
		return err
	}
	return command
}
