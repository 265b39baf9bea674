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

func newVouchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "vouch",
		Short: "Let the reachable nodes vote again although other members or their data are lost",
		Long: `Declare that the reachable members' current disks hold every acknowledged write, so
that recovery stops waiting for other disks.

Run it once, on any of them, and only when plenum status asks for it. If the
declaration is false, acknowledged writes can be missing.`,
	}
	return bindConfig(command, func(_ []string, settings *config.Config) error {
		if err := newAdminClient(settings).Vouch(command.Context()); err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), "Vouched for the reachable nodes' disks. Check with: plenum status")
		return nil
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

func newAcknowledgeLossCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "acknowledge-loss",
		Short: "Clear the report of possible data loss",
		Long: `Clear the report of possible data loss on all members. It changes no data.

Run it once, on any node, after you have uploaded again or given up what may be missing.`,
	}
	return bindConfig(command, func(_ []string, settings *config.Config) error {
		if err := newAdminClient(settings).AcknowledgeDataLoss(command.Context()); err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), "No data loss is reported any more. Check with: plenum status")
		return nil
	})
}
