package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"plenum/internal/admin"
	"plenum/internal/config"
)

func newVouchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "vouch",
		Short: "Let the cluster serve again although members or data are lost",
		Long: `Declare something that the nodes cannot find out themselves. Run it once, on any running
node, and only in the form that plenum status asks for.

Without a flag, it declares that the reachable members' disks hold every acknowledged
write, so that recovery stops waiting for the others. If that is false, acknowledged
writes can be missing.

--accept-loss lets all members serve what is left after a majority of their disks was
emptied or restored. Objects that may have been deleted are moved to the quarantine.

--revert-damaged lists the keys whose last write has no intact copy and may have failed,
and returns them to their previous versions. If such a write was acknowledged, it is lost.`,
		SuggestFor: []string{"acknowledge-loss"},
	}
	acceptsLoss := command.Flags().Bool("accept-loss", false, "serve what is left after the loss of a majority of the disks")
	revertsDamaged := command.Flags().Bool("revert-damaged", false, "return keys whose last write is damaged to their previous versions")
	isDryRun := command.Flags().Bool("dry-run", false, "with --revert-damaged, only list the keys")
	command.MarkFlagsMutuallyExclusive("accept-loss", "revert-damaged")
	return bindConfig(command, func(_ []string, settings *config.Config) error {
		client, output := newAdminClient(settings), command.OutOrStdout()
		run, result := client.Vouch, "Vouched for the reachable nodes' disks."
		switch {
		case *revertsDamaged:
			return revertDamagedWrites(command.Context(), client, output, *isDryRun)
		case *isDryRun:
			return errors.New("--dry-run needs --revert-damaged")
		case *acceptsLoss:
			run, result = client.AcceptLoss, "No known loss keeps the nodes from serving any more."
		}
		if err := run(command.Context()); err != nil {
			return err
		}
		fmt.Fprintln(output, result, "Check with: plenum status")
		return nil
	})
}

func revertDamagedWrites(ctx context.Context, client *admin.Client, output io.Writer, isDryRun bool) error {
	writes, err := client.RevertDamagedWrites(ctx, isDryRun)
	if err != nil {
		return err
	}
	verb, blockedCount := "Reverted", 0
	if isDryRun {
		verb = "Would revert"
	}
	for _, write := range writes {
		subject := fmt.Sprintf("%s %q, written at %s", write.Kind, write.Name, write.Time.Format(time.RFC3339))
		switch {
		case write.Blocker != "":
			blockedCount++
			fmt.Fprintf(output, "Cannot revert %s: %s\n", subject, write.Blocker)
		case write.PreviousTime.IsZero():
			fmt.Fprintf(output, "%s %s: it did not exist before\n", verb, subject)
		default:
			fmt.Fprintf(output, "%s %s, to its version of %s\n", verb, subject, write.PreviousTime.Format(time.RFC3339))
		}
	}
	if len(writes) == 0 {
		fmt.Fprintln(output, "No key is blocked by a damaged write.")
	} else if blockedCount > 0 {
		return fmt.Errorf("keys that cannot be reverted: %d", blockedCount)
	}
	return nil
}
