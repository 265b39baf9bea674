package cli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"plenum/internal/config"
	"plenum/internal/node"
)

func newServeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run one node",
		Long: `Run one node, logging JSON lines to standard error.

SIGTERM or SIGINT drains it: /-/ready turns 503, and the node exits once the
requests in flight have finished. A second signal ends it at once, which is safe.`,
	}
	return bindConfig(command, func(_ []string, settings *config.Config) error {
		ctx, stop := watchSignals(command)
		defer stop()
		logger := slog.New(slog.NewJSONHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: settings.LogLevel}))
		node.TuneGarbageCollector(settings.MemoryLimit.Bytes)
		return node.Run(ctx, settings, logger.With("node", settings.Name))
	})
}
