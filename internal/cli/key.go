package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"plenum/internal/admin"
	"plenum/internal/config"
)

func newKeyCommand() *cobra.Command {
	return newCommandGroup("key", "Create, list and revoke access keys", newKeyCreateCommand(), newKeyListCommand(), newKeyRevokeCommand())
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
		"allow `ACTIONS:BUCKET[/PREFIX]`, where ACTIONS is a comma-separated list of get, list, put, delete, "+
			"get-version, list-versions, delete-version, retain, legal-hold and bypass-governance")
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
	command := &cobra.Command{
		Use:   "list [TEXT]",
		Short: "List the access keys by name, without their secrets",
		Long:  "List the access keys by name, without their secrets. TEXT selects those whose name or ID contains it, in any case.",
		Args:  cobra.MaximumNArgs(1),
	}
	bucket := command.Flags().String("bucket", "", "list only the keys that have a right in `BUCKET`")
	isJSON := command.Flags().Bool("json", false, "print JSON")
	return bindConfig(command, func(arguments []string, settings *config.Config) error {
		keys, err := newAdminClient(settings).ListAccessKeys(command.Context())
		if err != nil {
			return err
		}
		text := strings.ToLower(strings.Join(arguments, ""))
		keys = slices.DeleteFunc(keys, func(key admin.AccessKey) bool {
			hasText := strings.Contains(strings.ToLower(key.Name), text) || strings.Contains(strings.ToLower(key.ID), text)
			return !hasText || *bucket != "" && !key.HasRightIn(*bucket)
		})
		sortAccessKeys(keys)
		if *isJSON {
			return printJSON(command.OutOrStdout(), keys)
		}
		return printAccessKeys(command.OutOrStdout(), keys)
	})
}

func sortAccessKeys(keys []admin.AccessKey) {
	slices.SortStableFunc(keys, func(a, b admin.AccessKey) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), a.Created.Compare(b.Created))
	})
}

func printAccessKeys(output io.Writer, keys []admin.AccessKey) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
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
	command := &cobra.Command{Use: "revoke ID|NAME", Short: "Revoke an access key, or a share also by its path, on all nodes", Args: cobra.ExactArgs(1)}
	return bindConfig(command, func(arguments []string, settings *config.Config) error {
		client := newAdminClient(settings)
		keys, err := client.ListAccessKeys(command.Context())
		if err != nil {
			return err
		}
		id, err := findAccessKeyID(keys, arguments[0])
		if err == nil {
			err = client.RevokeAccessKey(command.Context(), id)
		}
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Revoked %s\n", id)
		}
		return err
	})
}

// findAccessKeyID returns the ID of the one key that has idOrName, which may be the path of a share.
func findAccessKeyID(keys []admin.AccessKey, idOrName string) (string, error) {
	var namedIDs []string
	for _, key := range keys {
		if key.ID == resolveAccessKeyID(idOrName) {
			return key.ID, nil
		} else if key.Name == idOrName {
			namedIDs = append(namedIDs, key.ID)
		}
	}
	switch len(namedIDs) {
	case 0:
		return "", fmt.Errorf("an access key with the ID or name %q does not exist; see plenum key list", idOrName)
	case 1:
		return namedIDs[0], nil
	}
	return "", fmt.Errorf("%d access keys are named %q, and none was revoked; pass one of their IDs: %s",
		len(namedIDs), idOrName, strings.Join(namedIDs, ", "))
}
