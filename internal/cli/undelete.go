package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"plenum/internal/catalog"
	"plenum/internal/export"
	"plenum/internal/s3client"
	"plenum/internal/undelete"
)

func newUndeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "undelete BUCKET[/PREFIX] --since TIME",
		Short: "Bring back the deleted objects of a versioned bucket",
		Long: `Bring back each object under PREFIX that was deleted at or after TIME, by removing its
delete marker. It keeps its version ID, its ETag and its time, and no content is copied.
Nothing else changes: a key that exists, or that was deleted earlier, stays as it is.

The credentials are AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, with the rights
list-versions and delete-version. Run the command again to continue after an interruption.
The exit status is 1 if a key was deleted since TIME and has no version left.`,
		Example: `  plenum undelete raw/run-7/ --since 2h --endpoint http://node-0:9000 --dry-run
  plenum undelete raw/run-7/ --since 2027-01-10T14:00:00Z --endpoint http://node-0:9000`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	since := flags.String("since", "", "undo the deletes from `TIME` on: an age such as 90m or 48h, or an RFC 3339 time")
	endpoint := flags.String("endpoint", "", "the `URL` of a node or gateway (default $AWS_ENDPOINT_URL)")
	isDryRun := flags.Bool("dry-run", false, "count what would be brought back, and change nothing")
	keysPerSecond := flags.Uint("rate", undelete.DefaultKeysPerSecond, "bring back at most `N` objects a second; 0 is faster, but delays viewers")
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		selection := export.ParseSelection(arguments[0])
		options := undelete.Options{Bucket: selection.Bucket, KeyPrefix: selection.KeyPrefix, IsDryRun: *isDryRun, KeysPerSecond: *keysPerSecond}
		if err := catalog.ValidateBucketName(options.Bucket); err != nil {
			return err
		} else if options.Since, err = parseSince(*since); err != nil {
			return err
		}
		client, err := s3client.NewFromEnvironment(cmp.Or(*endpoint, os.Getenv("AWS_ENDPOINT_URL")), undelete.Concurrency+1)
		if err != nil {
			return err
		}
		ctx, stop := watchSignals(command)
		defer stop()
		undeleter := undelete.New(client, options)
		err = runWithTicks(func() error { return undeleter.Run(ctx) }, func() {
			command.PrintErrf("%s objects so far\n", humanize.Comma(undeleter.GetSummary().RestoredCount))
		})
		summary := undeleter.GetSummary()
		if err == nil || summary.RestoredCount > 0 {
			printUndeleteSummary(command.OutOrStdout(), &summary, *isDryRun)
		}
		switch {
		case ctx.Err() != nil:
			return errors.New("interrupted; run the same command again to continue")
		case err == nil && summary.LostCount > 0:
			return fmt.Errorf("deleted keys that have no version left: %d; restore them from a backup", summary.LostCount)
		}
		return err
	}
	return command
}

func parseSince(text string) (time.Time, error) {
	if age, err := time.ParseDuration(text); err == nil && age > 0 {
		return time.Now().Add(-age), nil
	} else if since, err := time.Parse(time.RFC3339, text); err == nil && since.Before(time.Now()) {
		return since, nil
	}
	return time.Time{}, fmt.Errorf("--since is %q, expected an age such as 2h, or a past time such as 2027-01-10T14:00:00Z", text)
}

func printUndeleteSummary(output io.Writer, summary *undelete.Summary, isDryRun bool) {
	formatTime := func(t time.Time) string { return t.UTC().Format(time.RFC3339) }
	label := "Objects brought back"
	if isDryRun {
		label = "Objects to bring back"
	}
	fmt.Fprintf(output, "%s: %d (%s)\n", label, summary.RestoredCount, humanize.IBytes(uint64(summary.RestoredBytes)))
	if summary.RestoredCount > 0 {
		fmt.Fprintf(output, "They were deleted from %s to %s.\n", formatTime(summary.FirstDelete), formatTime(summary.LastDelete))
	}
	if summary.EarlierCount > 0 {
		fmt.Fprintf(output, "Keys that were deleted earlier, and stay so: %d (the last at %s)\n", summary.EarlierCount, formatTime(summary.LastEarlierDelete))
	}
	if summary.OverwrittenCount > 0 {
		fmt.Fprintf(output, "Objects that were overwritten since then, and stay so: %d (see docs/versioning.md)\n", summary.OverwrittenCount)
	}
}
