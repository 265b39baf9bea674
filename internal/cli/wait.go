package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"plenum/internal/admin"
	"plenum/internal/config"
	"plenum/internal/ctxtime"
)

const (
	waitPollInterval = 500 * time.Millisecond
	// waitReportInterval is the least time between two reports, whose figures change with each poll.
	waitReportInterval = 5 * time.Second
)

func newWaitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "wait",
		Short: "Wait until another node may be stopped",
		Long: `Wait until this node runs, every running node votes and has caught up, and the cluster
can lose another node. Run it after each restart of a rolling restart.

It prints what it waits for, and exits with 0 only when another node may be stopped.
That is never so in a cluster of one or two nodes.`,
	}
	timeout := command.Flags().Duration("timeout", 0, "fail after this `DURATION`, such as 10m; 0 is no limit")
	return bindConfig(command, func(_ []string, settings *config.Config) error {
		memberCount := len(settings.Members)
		if addresses, err := newAdminClient(settings).GetMemberAddresses(command.Context()); err == nil {
			memberCount = len(addresses)
		}
		switch {
		case *timeout < 0:
			return fmt.Errorf("--timeout: expected a duration of at least 0, got %s", *timeout)
		case memberCount < 3:
			return fmt.Errorf("a cluster of %d cannot serve requests while a node is stopped; that takes at least 3 nodes", memberCount)
		}
		ctx := command.Context()
		if *timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, *timeout)
			defer cancel()
		}
		if blockers, isRemoved := waitForRestartBlockers(ctx, newAdminClient(settings), command.ErrOrStderr()); isRemoved {
			return fmt.Errorf("%s has been removed; run the command on a member", settings.Name)
		} else if blockers != "" {
			return fmt.Errorf("no other node may be stopped after %s: %s", *timeout, blockers)
		}
		fmt.Fprintln(command.OutOrStdout(), "Another node may be stopped.")
		return nil
	})
}

// waitForRestartBlockers returns "" once the status has no blockers, or the latest ones when ctx ends.
func waitForRestartBlockers(ctx context.Context, client *admin.Client, progress io.Writer) (blockers string, isRemoved bool) {
	var reported string
	var reportTime time.Time
	for {
		status, err := client.GetStatus(ctx)
		switch {
		case err == nil && status.IsRemoved:
			return "", true
		case err == nil:
			blockers = strings.Join(status.ListRestartBlockers(), " ")
		case ctx.Err() == nil || blockers == "":
			blockers = err.Error()
		}
		if blockers != "" && blockers != reported && time.Since(reportTime) >= waitReportInterval {
			reported, reportTime = blockers, time.Now()
			fmt.Fprintln(progress, "Waiting:", blockers)
		}
		if blockers == "" || ctxtime.Sleep(ctx, waitPollInterval) != nil {
			return blockers, false
		}
	}
}
