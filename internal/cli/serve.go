package cli

import (
	"cmp"
	"log/slog"
	"os/signal"
	"path/filepath"
	"syscall"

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
requests in flight have finished. A second signal ends it at once, which is safe.
SIGHUP is ignored.`,
	}
	stateDirectory := command.Flags().String("state-dir", "",
		"`DIR` outside the data disk in which to record its mount point (default: that of the configuration file)")
	return bindConfig(command, func(_ []string, settings *config.Config) (err error) {
		configDirectory := filepath.Dir(command.Flag("config").Value.String())
		if settings.StateDirectory, err = filepath.Abs(cmp.Or(*stateDirectory, configDirectory)); err != nil {
			return err
		}
		// Log rotation sends SIGHUP, and a log reader that exits causes SIGPIPE.
		signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
		ctx, stop := watchSignals(command)
		defer stop()
		output := startLogQueue(command.ErrOrStderr())
		defer output.flushAndStop()
		logger := slog.New(slog.NewJSONHandler(output, &slog.HandlerOptions{Level: settings.LogLevel}))
		go node.TuneGarbageCollector(ctx, settings)
		return node.Run(ctx, settings, logger.With("node", settings.Name))
	})
}
