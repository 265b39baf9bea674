package main

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"plenum/internal/config"
)

// newSeedNodeCommand returns the command with which a script seeds one stopped node, without the other machines.
func newSeedNodeCommand() *cobra.Command {
	var configPath string
	var objectCount uint64
	var recentStartSeconds int64
	var isLagging, isScattered bool
	command := &cobra.Command{
		Use: "seed-node", Short: "Fill the store of one stopped node, and print the number of writes", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := config.Load(configPath)
			if err != nil {
				return err
			}
			h, err := newHistory(objectCount, len(settings.Members))
			if err != nil {
				return err
			}
			h.recentStart, h.isScattered = time.Unix(recentStartSeconds, 0), isScattered
			length := h.getLength()
			if isLagging {
				length = h.getBaseLength()
			}
			if err := seedStore(command.Context(), settings, h, length, slog.Default()); err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), length)
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "the node's configuration file")
	flags.Uint64Var(&objectCount, "objects", 0, "objects on a node that is not lagging")
	flags.Int64Var(&recentStartSeconds, "recent-start", 0, "Unix time of the first recent write, equal for all nodes")
	flags.BoolVar(&isLagging, "lagging", false, "leave out the recent writes")
	flags.BoolVar(&isScattered, "scattered", false, "seed overwrites and deletes of random keys, not in key order")
	return command
}
