package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"plenum/internal/admin"
	"plenum/internal/config"
	"plenum/internal/ctxtime"
	"plenum/internal/membership"
)

// statusFailureTimeout is how long a removal waits for a node that has stopped answering.
const statusFailureTimeout = 30 * time.Second

func newMemberCommand() *cobra.Command {
	return newCommandGroup("member", "Add, remove and move nodes while the cluster serves",
		newMemberAddCommand(), newMemberRemoveCommand(), newMemberKeepCommand(), newMemberSetAddressCommand())
}

func parseMemberArgument(argument string) (member config.Member, peerAddress string, err error) {
	if member, err = config.ParseMember(argument); err == nil {
		peerAddress, err = member.GetPeerAddress()
	}
	return member, peerAddress, err
}

func newMemberAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME=HOST[:PORT] --dir DIR",
		Short: "Add a node, and write DIR/NAME/plenum.toml for it",
		Long: `Add a node, and write its configuration file. Run it on any voting node. PORT is the S3 port.

Start the new node with that file and empty directories. It copies all objects, and only then counts
toward majorities. plenum status shows the progress, and plenum member remove aborts the change.`,
		Args: cobra.ExactArgs(1),
	}
	directory := command.Flags().String("dir", "", "output `DIR`")
	_ = command.MarkFlagRequired("dir") // It fails only for an unknown flag.
	return bindConfig(command, func(arguments []string, settings *config.Config) error {
		member, address, err := parseMemberArgument(arguments[0])
		if err != nil {
			return err
		}
		path := filepath.Join(*directory, member.Name, config.FileName)
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s already exists: choose another directory", path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		} else if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		added, err := addMember(command, settings, member.Name, address)
		if err != nil {
			_ = os.Remove(filepath.Dir(path)) // It fails if the directory has other files.
			return err
		}
		if err := settings.DeriveMember(member, added.Index, added.ID, added.Addresses).Write(path); err != nil {
			return fmt.Errorf("%w; %s is being added, so repeat the command with another --dir, or remove that member", err, member.Name)
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s. Copy it to %s, check its [storage] section, and start the node.\n"+
			"Then add %s to each gateway's nodes. Follow the change with: plenum status\n", path, member.Host, member.GetEndpoint())
		return nil
	})
}

// addMember also marks the file of the only first member. That needs a stored membership, so it follows the addition.
func addMember(command *cobra.Command, settings *config.Config, name, address string) (added admin.AddedMember, err error) {
	if !settings.IsOnlyFirstMember() {
		return newAdminClient(settings).AddMember(command.Context(), name, address)
	}
	file, err := os.OpenFile(command.Flag("config").Value.String(), os.O_WRONLY, 0)
	if err != nil {
		return added, fmt.Errorf("the first addition to a cluster of one node must edit that node's file: %w", err)
	}
	defer file.Close()
	if added, err = newAdminClient(settings).AddMember(command.Context(), name, address); err != nil {
		return added, err
	} else if err := config.MarkFoundingMember(file); err != nil {
		return added, fmt.Errorf("%w; %s is being added, so repeat the command", err, name)
	}
	fmt.Fprintf(command.OutOrStdout(), "%s now begins with %q. Replace your saved copies of it: without that line, %s would form a new cluster on an empty disk.\n",
		file.Name(), config.FoundingMemberLine, settings.Name)
	return added, nil
}

func newMemberRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a running or dead node for good",
		Long: `Remove a node for good, and wait until that is complete. Run it on any voting node.
It is refused if the remaining nodes would have no working majority.

The change goes on if this command is interrupted. plenum member keep aborts it.`,
		Args: cobra.ExactArgs(1),
	}
	return bindConfig(command, func(arguments []string, settings *config.Config) error {
		client, name := newAdminClient(settings), arguments[0]
		if err := client.RemoveMember(command.Context(), name); err != nil {
			return err
		}
		if err := waitForRemoval(command.Context(), client, name, command.ErrOrStderr()); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "%s has been removed. Stop it, and delete it from each gateway's nodes.\n", name)
		return nil
	})
}

func waitForRemoval(ctx context.Context, client *admin.Client, name string, progress io.Writer) error {
	for lastStep, answerTime := "", time.Now(); ; {
		status, err := client.GetStatus(ctx)
		if err != nil && time.Since(answerTime) > statusFailureTimeout {
			return fmt.Errorf("the removal goes on; follow it with plenum status on another node: %w", err)
		} else if err == nil {
			answerTime = time.Now()
			index := slices.IndexFunc(status.MemberChanges, func(change membership.Change) bool { return change.Name == name && change.IsRemoval })
			isListed := slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool { return node.Name == name })
			switch {
			case index < 0 && (!isListed || status.IsRemoved && status.Node == name):
				return nil
			case status.IsRemoved:
				return fmt.Errorf("%s has itself been removed; follow the change with plenum status on a member", status.Node)
			case index < 0:
				return fmt.Errorf("an operator has aborted the removal of %s", name)
			case status.MemberChanges[index].Step != lastStep:
				lastStep = status.MemberChanges[index].Step
				fmt.Fprintf(progress, "Removing %s: %s\n", name, lastStep)
			}
		}
		if err := ctxtime.Sleep(ctx, waitPollInterval); err != nil {
			return err
		}
	}
}

func newMemberKeepCommand() *cobra.Command {
	command := &cobra.Command{Use: "keep NAME", Short: "Abort the removal of a node", Args: cobra.ExactArgs(1)}
	return bindConfig(command, func(arguments []string, settings *config.Config) error {
		if err := newAdminClient(settings).KeepMember(command.Context(), arguments[0]); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "%s stays a member. Check with: plenum status\n", arguments[0])
		return nil
	})
}

func newMemberSetAddressCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-address NAME=HOST[:PORT]",
		Short: "Make all nodes reach a node at a new address",
		Long: `Make all nodes reach a node at a new address, without a restart. Run it on any voting node,
before or after the move. PORT is the S3 port, and the peer port is 100 above it.

Each node also keeps trying the address in its own [members]. The listen addresses in the
moved node's file do not change.`,
		Args: cobra.ExactArgs(1),
	}
	return bindConfig(command, func(arguments []string, settings *config.Config) error {
		member, address, err := parseMemberArgument(arguments[0])
		if err == nil {
			err = newAdminClient(settings).SetMemberAddress(command.Context(), member.Name, address)
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "The members now reach %s at %s. Put %s into each gateway's nodes.\n", member.Name, address, member.GetEndpoint())
		return nil
	})
}
