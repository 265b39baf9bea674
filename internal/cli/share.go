package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"plenum/internal/admin"
	"plenum/internal/catalog"
	"plenum/internal/config"
	"plenum/internal/s3"
)

func newShareCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "share BUCKET/PREFIX --expires DURATION",
		Short: "Print a path through which a browser can read one prefix without credentials",
		Long: `Print a path through which a browser can read one prefix without credentials.

The URL of any node or gateway, that path and the rest of a key read the object. The path is
never shown again, and anyone who has it can read the prefix. plenum key list shows the share,
and plenum key revoke, with its ID or its path, ends it.`,
		Example: "  plenum share tiles/run-1.zarr/ --expires 7d",
		Args:    cobra.ExactArgs(1),
	}
	lifetime := addLifetimeFlag(command, "end the share after `DURATION`, such as 12h or 30d")
	_ = command.MarkFlagRequired("expires") // It fails only for an unknown flag.
	name := command.Flags().String("name", "", "the `NAME` that plenum key list shows (default \"share\")")
	isJSON := command.Flags().Bool("json", false, "print JSON, which also has the share's ID")
	return bindConfig(command, func(arguments []string, settings *config.Config) error {
		request := admin.ShareRequest{Name: cmp.Or(*name, "share"), Expires: computeExpiry(lifetime)}
		request.Bucket, request.Prefix, _ = strings.Cut(strings.TrimPrefix(arguments[0], "s3://"), "/")
		if request.Prefix != "" && !strings.HasSuffix(request.Prefix, "/") {
			request.Prefix += "/" // Otherwise run-1 would also cover run-10/.
		}
		share, err := newAdminClient(settings).CreateShare(command.Context(), request)
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), share)
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), share.Path)
		return err
	})
}

// resolveAccessKeyID returns the ID of the share in a path or URL, and any other argument unchanged. The node logs the
// ID that it is asked to revoke, so it must not get a token.
func resolveAccessKeyID(argument string) string {
	if _, remainder, isPath := strings.Cut(argument, s3.SharePathPrefix); isPath {
		argument, _, _ = strings.Cut(remainder, "/")
	} else if len(argument) != catalog.ShareTokenLength {
		return argument
	}
	return catalog.GetShareID(argument)
}
