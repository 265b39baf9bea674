package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"plenum/internal/admin"
	"plenum/internal/config"
)

func newKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "key",
		Short: "Create, list and revoke access keys",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newKeyCreateCommand(), newKeyListCommand(), newKeyRevokeCommand())
	return command
}

func newKeyCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Create an access key and print its secret, which is never shown again",
		Example: `  plenum key create viewer --read tiles
  plenum key create rig-3 --allow get,list,put:tiles/rig-3/
  plenum key create visitor --allow get:tiles/run-1/ --expires 30d`,
		Args: cobra.ExactArgs(1),
	}
	var template admin.AccessKey
	flags := command.Flags()
	flags.StringSliceVar(&template.Read, "read", nil, "allow reading and listing `BUCKET`; * means all buckets")
	flags.StringSliceVar(&template.Write, "write", nil, "allow reading, writing and deleting in `BUCKET`; * means all buckets")
	flags.StringArrayVar(&template.Allow, "allow", nil,
		"allow `ACTIONS:BUCKET[/PREFIX]`, where ACTIONS is a comma-separated list of get, list, put and delete")
	lifetime := addLifetimeFlag(command, "refuse the key after `DURATION`, such as 12h or 30d (default: never)")
	flags.StringVar(&template.Consistency, "consistency", "quorum", "default for reads: quorum or available")
	flags.BoolVar(&template.AllowAvailable, "allow-available", false,
		"let requests select available mode, in which a node without a majority may not know of a revocation")
	isJSON := flags.Bool("json", false, "print JSON")
	return bindConfig(command, func(arguments []string, settings *config.Config) error {
		template.Name = arguments[0]
		if lifetime.Duration > 0 {
			template.Expires = computeExpiry(lifetime)
		}
		key, err := newAdminClient(settings).CreateAccessKey(command.Context(), template)
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), key)
		}
		for _, warning := range key.Warnings {
			fmt.Fprintln(command.ErrOrStderr(), "Warning:", warning)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "export AWS_ACCESS_KEY_ID=%s\nexport AWS_SECRET_ACCESS_KEY=%s\n", quoteShell(key.ID), quoteShell(key.Secret))
		return err
	})
}

// addLifetimeFlag gives command the flag --expires, and returns its value.
func addLifetimeFlag(command *cobra.Command, usage string) *config.Duration {
	lifetime := new(config.Duration)
	command.Flags().Func("expires", usage, func(text string) error {
		if err := lifetime.UnmarshalText([]byte(text)); err != nil || lifetime.Duration > 0 {
			return err
		}
		return errors.New("expected a positive duration, such as 12h or 30d")
	})
	return lifetime
}

// computeExpiry returns the first whole second after lifetime has passed.
func computeExpiry(lifetime *config.Duration) time.Time {
	return time.Now().Add(lifetime.Duration).Add(time.Second).Truncate(time.Second).UTC()
}

func newKeyListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the access keys, without their secrets"}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	return bindConfig(command, func(_ []string, settings *config.Config) error {
		keys, err := newAdminClient(settings).ListAccessKeys(command.Context())
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), keys)
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "ID\tNAME\tREAD\tWRITE\tCONSISTENCY\tCREATED\tAVAILABLE\tEXPIRES\tALLOW")
		for _, key := range keys {
			expires := "never"
			if !key.Expires.IsZero() {
				expires = key.Expires.UTC().Format(time.RFC3339)
			}
			fmt.Fprintf(table, "%s\t%q\t%s\t%s\t%s\t%s\t%t\t%s\t%s\n", key.ID, key.Name, joinRights(key.Read, ","), joinRights(key.Write, ","),
				key.Consistency, key.Created.UTC().Format(time.RFC3339), key.AllowAvailable, expires, joinRights(key.Allow, " "))
		}
		return table.Flush()
	})
}

// joinRights quotes each element that has separator or a character that is not printable.
func joinRights(rights []string, separator string) string {
	elements := make([]string, len(rights))
	for index, right := range rights {
		if elements[index] = strconv.Quote(right); elements[index] == `"`+right+`"` && !strings.Contains(right, separator) {
			elements[index] = right
		}
	}
	return strings.Join(elements, separator)
}

func newKeyRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke ID", Short: "Revoke an access key, or a share by its ID or path, on all nodes", Args: cobra.ExactArgs(1)}
	return bindConfig(command, func(arguments []string, settings *config.Config) error {
		id := resolveAccessKeyID(arguments[0])
		if err := newAdminClient(settings).RevokeAccessKey(command.Context(), id); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Revoked %s\n", id)
		return nil
	})
}
