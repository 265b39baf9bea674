package cli

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"syscall"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"plenum/internal/admin"
	"plenum/internal/catalog"
	"plenum/internal/config"
	"plenum/internal/node"
	"plenum/internal/replica"
	"plenum/internal/store"
)

func newHistoryCommand() *cobra.Command {
	return newCommandGroup("history", "Choose which disks count after a restore or an upgrade",
		newHistoryResetCommand(), newHistoryJoinCommand(), newHistoryUpgradeCommand())
}

// changeStoppedStore calls change with the store of a stopped node, whose errors it logs to errorOutput.
func changeStoppedStore(settings *config.Config, errorOutput io.Writer, change func(*store.Store) error) error {
	logger := slog.New(slog.NewTextHandler(errorOutput, &slog.HandlerOptions{Level: slog.LevelError}))
	stopped, err := node.OpenStoppedStore(settings, logger)
	if err != nil {
		return explainLockError(err)
	}
	return errors.Join(change(stopped), stopped.Close())
}

func explainLockError(err error) error {
	if errors.Is(err, syscall.EAGAIN) {
		return fmt.Errorf("stop this node first: %w", err)
	}
	return err
}

func newHistoryResetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reset",
		Short: "Make a stopped node's data that of the whole cluster",
		Long: `Begin a new history whose only content is that of this node's disks, as after restoring a
backup onto them. Stop all nodes first, and run it on one of them.

It lists the access keys that will be valid, and prints the command to run on every other
node. The cluster serves again once all members have joined and are running.`,
	}
	absentNames := command.Flags().StringSlice("without", nil, "remove the members with these `NAME`s, which the backup has and the cluster has not")
	isDryRun := command.Flags().Bool("dry-run", false, "only describe the data and list the access keys")
	return bindConfig(command, func(_ []string, settings *config.Config) error {
		output := command.OutOrStdout()
		options := store.Options{
			Directory: settings.Storage.DataDirectory, BodyDirectories: settings.Storage.BodyDirectories, CacheBytes: offlineCacheSize,
		}
		err := store.ReadDirectory(options, func(source *store.Reader) error { return describeResetSource(output, source) })
		if err != nil || *isDryRun {
			return explainLockError(err)
		}
		var id replica.HistoryID
		names := settings.GetMemberNames()
		err = changeStoppedStore(settings, command.ErrOrStderr(), func(stopped *store.Store) (err error) {
			id, err = stopped.ResetHistory(names, *absentNames)
			if membership := stopped.GetMembership(); membership != nil {
				names = slices.DeleteFunc(membership.GetNames(), func(name string) bool { return name == "" })
			}
			return err
		})
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "\nThe new history is %s. Start this node.\n", id)
		if !slices.Equal(names, settings.GetMemberNames()) || settings.MemberIndex != nil {
			fmt.Fprintf(output, "Its members are %s. To leave out those that are gone, repeat this command with --without.\n", strings.Join(names, ", "))
		}
		if len(names) > 1 {
			fmt.Fprintf(output, "Stop every other node, and before you start it again, run there:\n\n  plenum history join %s\n", id)
		}
		return nil
	})
}

// describeResetSource prints what the cluster would return to. It fails if that is nothing.
func describeResetSource(output io.Writer, source *store.Reader) error {
	buckets, err := catalog.ListStoredBuckets(source)
	if err != nil {
		return err
	}
	storedKeys, err := catalog.ListStoredAccessKeys(source)
	if err != nil {
		return err
	}
	if source.GetObjectCount() == 0 && len(buckets)+len(storedKeys) == 0 {
		return errors.New("it has no bucket, object or access key, so a reset would empty the cluster; restore a backup onto it first")
	}
	if _, err := checkExportSource(output, source); err != nil {
		return err
	}
	fmt.Fprintf(output, "Buckets: %d\nObjects: %s\n", len(buckets), humanize.Comma(source.GetObjectCount()))
	for _, bucket := range buckets {
		if bucket.Policy != nil {
			fmt.Fprintf(output, "The bucket %s has a policy, which applies again.\n", bucket.Name)
		}
		for _, rule := range bucket.Lifecycle {
			if rule.IsEnabled && (rule.Days > 0 || !rule.Date.IsZero()) {
				fmt.Fprintf(output, "The bucket %s has the lifecycle rule %q, which deletes its due objects as soon as the cluster serves.\n", bucket.Name, rule.ID)
			}
		}
	}
	if len(storedKeys) == 0 {
		_, err := fmt.Fprintln(output, "There is no access key besides the root key.")
		return err
	}
	fmt.Fprint(output, "\nThese access keys are valid again, even if they were revoked since. Repeat those revocations with plenum key revoke.\n\n")
	var keys []admin.AccessKey
	for _, key := range storedKeys {
		keys = append(keys, admin.ConvertAccessKey(key))
	}
	sortAccessKeys(keys)
	return printAccessKeys(output, keys)
}

func newHistoryJoinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "join ID",
		Short: "Make a stopped node follow the history with that ID",
		Long: `Make a stopped node follow another history. plenum history reset prints its ID, and
plenum status shows it when it asks for this command.

At its next start the node keeps the records that the current disks hold too, and moves
all others to its quarantine, from which plenum import can upload them. It deletes nothing.`,
		Args: cobra.ExactArgs(1),
	}
	return bindConfig(command, func(arguments []string, settings *config.Config) error {
		id, err := replica.ParseHistoryID(arguments[0])
		if err != nil {
			return err
		}
		if err := changeStoppedStore(settings, command.ErrOrStderr(), func(stopped *store.Store) error { return stopped.JoinHistory(id) }); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "%s has joined history %s. Start it.\nWhat only its disks hold will be moved to %s.\n",
			settings.Name, id, settings.GetQuarantineDirectory())
		return nil
	})
}

func newHistoryUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "upgrade --without NAME,...",
		Short: "Finish an upgrade although some members are dead",
		Long: `Finish an upgrade without the named members. With all members running the new release,
it finishes by itself. Run this once, on any running node.

A named member that returns with its data needs plenum history join, as plenum status then says.`,
	}
	absentNames := command.Flags().StringSlice("without", nil, "the `NAME`s of the dead members")
	return bindConfig(command, func(_ []string, settings *config.Config) error {
		if err := newAdminClient(settings).FinishUpgrade(command.Context(), *absentNames); err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), "The upgrade is finished. Take a new backup.")
		return nil
	})
}
