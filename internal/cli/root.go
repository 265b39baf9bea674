// Package cli defines the subcommands of the plenum binary.
package cli

import (
	"cmp"
	"context"
	"fmt"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"plenum/internal/bench"
	"plenum/internal/config"
	"plenum/internal/node"
	"plenum/internal/replica"
)

// defaultConfigPath is where the systemd unit expects the configuration.
const defaultConfigPath = "/etc/plenum/" + config.FileName

// NewCommand returns the root command.
func NewCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "plenum",
		Short:         "A replicated S3 object store in which every node holds every object",
		Version:       node.GetVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		// The flags of a misspelled subcommand are unknown to its parent.
		if command.HasSubCommands() {
			err = cmp.Or(cobra.NoArgs(command, command.Flags().Args()), err)
		}
		return fmt.Errorf("%w; see %s --help", err, command.CommandPath())
	})
	root.AddCommand(
		newDevCommand(), newInitCommand(), newServeCommand(), newGatewayCommand(), newStatusCommand(), newKeyCommand(), newShareCommand(),
		newWaitCommand(), newVouchCommand(), newRecoverCommand(), newHistoryCommand(), newMemberCommand(),
		newVerifyCommand(), newExportCommand(), newImportCommand(), newUndeleteCommand(), newBackupCommand(),
		bench.NewCommand(), newVersionCommand(),
	)
	return root
}

// newCommandGroup returns a command that only has subcommands.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	group.RunE = func(*cobra.Command, []string) error { return group.Help() }
	group.AddCommand(subcommands...)
	return group
}

// bindConfig gives command a --config flag and makes it call run with that file's content.
func bindConfig(command *cobra.Command, run func(arguments []string, settings *config.Config) error) *cobra.Command {
	path := command.Flags().String("config", defaultConfigPath, "the node's configuration `FILE`")
	if command.Args == nil {
		command.Args = cobra.NoArgs
	}
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		settings, err := config.Load(*path)
		if err != nil {
			return err
		}
		return run(arguments, settings)
	}
	return command
}

// watchSignals returns a context that ends on the first SIGINT or SIGTERM. A
// second signal ends the process at once.
func watchSignals(command *cobra.Command) (context.Context, context.CancelFunc) {
	ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return ctx, stop
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintf(command.OutOrStdout(), "plenum %s (peer protocol %v, %s, %s/%s)\n",
				node.GetVersion(), replica.SupportedVersions, runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}
