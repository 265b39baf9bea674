package cli

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"plenum/internal/admin"
	"plenum/internal/config"
)

func newAdminClient(settings *config.Config) *admin.Client {
	return admin.NewClient(settings.Admin.Listen, settings.Cluster.AdminToken)
}

func printJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the cluster as one node sees it"}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	return bindConfig(command, func(_ []string, settings *config.Config) error {
		status, err := newAdminClient(settings).GetStatus(command.Context())
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), status)
		}
		return status.WriteText(command.OutOrStdout())
	})
}

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Make a node stop voting until it has checked its disk against its peers",
		Long: `Make a running node stop voting until it has checked its disk against its peers.

Run it after restoring a memory snapshot of a virtual machine, the one rollback
that a node cannot detect.`,
	}
	return bindConfig(command, func(_ []string, settings *config.Config) error {
		if err := newAdminClient(settings).ForceRecovery(command.Context()); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "%s is recovering. Check with: plenum status\n", settings.Name)
		return nil
	})
}
