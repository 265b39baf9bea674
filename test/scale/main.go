// Command scale fills, disturbs and checks the nodes of a large test cluster. Each
// subcommand acts on the node of one configuration file. See README.md.
package main

import (
	"context"
	"encoding/json"
	"os"

	"github.com/spf13/cobra"

	"plenum/internal/config"
)

// target is the node that a subcommand acts on.
type target struct {
	settings *config.Config
	history  history
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "scale", Short: "Fill, disturb and check one node of a large test cluster", SilenceUsage: true}
	configPath := root.PersistentFlags().String("config", "", "the node's configuration file")
	objectCount := root.PersistentFlags().Uint64("objects", 180_000_000, "object count at the end of the history")
	addCommand := func(name, description string, run func(context.Context, target) (any, error)) *cobra.Command {
		command := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) (err error) {
			var node target
			if node.settings, err = config.Load(*configPath); err != nil {
				return err
			}
			if node.history, err = newHistory(*objectCount, len(node.settings.Members)); err != nil {
				return err
			}
			result, err := run(command.Context(), node)
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(result)
		}}
		root.AddCommand(command)
		return command
	}

	var seed seedOptions
	flags := addCommand("seed", "Apply the history to a stopped node's store", seed.seedStore).Flags()
	flags.BoolVar(&seed.isBaseOnly, "base-only", false, "leave out the recent writes, which are 80 for every 180 objects")
	flags.Uint64Var(&seed.firstPosition, "from", 0, "position at which to resume an interrupted run")

	var plant plantOptions
	flags = addCommand("plant", "Make 30 keys differ on one running node; run it on all nodes at once", plant.plantKeys).Flags()
	flags.StringVar(&plant.socketPath, "socket", "", "the node's PLENUM_REPLICA_SOCKET")
	flags.Uint64Var(&plant.round, "round", 0, "number that selects the keys and their versions")
	flags.Int64Var(&plant.startUnixSeconds, "start-at", 0, "Unix time at which the keys diverge; all nodes must have started the command by then")
	flags.BoolVar(&plant.isVictim, "victim", false, "miss the writes, and report how long the repair takes")

	addCommand("scan", "Hash every record of a stopped node and compare the objects with the history", scanStore)
	addCommand("converge", "Wait until all members vote and have equal digests", waitUntilConverged)
	return root
}

func main() {
	if newRootCommand().Execute() != nil {
		os.Exit(1)
	}
}
