package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"plenum/internal/catalog"
	"plenum/internal/export"
	"plenum/internal/importer"
	"plenum/internal/s3client"
)

const (
	defaultImportConcurrency = 64
	// defaultSmallConcurrency applies unless --concurrency is set.
	defaultSmallConcurrency = 256
	maxImportConcurrency    = 1024
	importProgressInterval  = 5 * time.Second
)

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import DIRECTORY",
		Short: "Upload an export or a quarantine, with all headers, tags and checksums",
		Long: `Upload the objects of an export, or of a quarantine, with their headers, metadata, tags,
checksums and parts. Their ETags stay, and their modification time becomes now. The
credentials are AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. Missing buckets are created.

No existing object is overwritten without --replace, nothing is deleted, and no bucket
setting is restored without --settings. Run the command again to continue after an
interruption. The exit status is 1 if a line is invalid, or an object could not be uploaded.`,
		Example: `  plenum import /mnt/export --endpoint http://node-0:9000 --dry-run
  plenum import /mnt/export --endpoint http://node-0:9000 --include tiles/run-1/
  plenum import /var/lib/plenum/data/quarantine --endpoint http://node-0:9000 --include tiles --to-bucket rescued`,
		Args: cobra.ExactArgs(1),
	}
	includes := command.Flags().StringArray("include", nil, "import only `BUCKET[/PREFIX]`; repeat it to add more")
	upload := addUploadFlags(command)
	command.Flags().BoolVar(&upload.options.IsCurrentOnly, "current-only", false, "leave out noncurrent versions and delete markers")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		for _, include := range *includes {
			upload.options.Include = append(upload.options.Include, export.ParseSelection(include))
		}
		printer := newImportPrinter(command, "import", "imported")
		printer.settingsAdvice = "Check them in " + export.BucketListName + ", and then add"
		run, err := upload.newImporter(printer)
		if err != nil {
			return err
		}
		ctx, stop := watchSignals(command)
		defer stop()
		return printer.runWithProgress(ctx, run.GetSummary, func() error { return run.RunDirectory(ctx, arguments[0]) })
	}
	return command
}

// uploadFlags are those of the commands that write to a cluster through package importer.
type uploadFlags struct {
	options         importer.Options
	endpoint        string
	settings        []string
	concurrencyFlag *pflag.Flag
}

func addUploadFlags(command *cobra.Command) *uploadFlags {
	u, flags := new(uploadFlags), command.Flags()
	flags.StringVar(&u.endpoint, "endpoint", "", "the `URL` of a node or gateway (default $AWS_ENDPOINT_URL)")
	flags.StringSliceVar(&u.settings, "settings", nil, "also restore these bucket `SETTINGS`: any of "+strings.ReplaceAll(joinSettings(importer.AllSettings), ",", ", "))
	flags.StringVar(&u.options.TargetBucket, "to-bucket", "", "upload to `BUCKET` instead of the one selected bucket")
	flags.BoolVar(&u.options.ReplacesExisting, "replace", false, "overwrite the objects and settings that differ")
	flags.BoolVar(&u.options.IsDryRun, "dry-run", false, "list what would be written, and write nothing")
	flags.IntVar(&u.options.Concurrency, "concurrency", defaultImportConcurrency, "the most objects in flight; without this flag, 256 for those of up to 64 KiB")
	u.concurrencyFlag = flags.Lookup("concurrency")
	return u
}

func (u *uploadFlags) newImporter(printer *importPrinter) (*importer.Importer, error) {
	if err := u.completeOptions(); err != nil {
		return nil, err
	}
	if !u.concurrencyFlag.Changed {
		u.options.SmallConcurrency = defaultSmallConcurrency
	}
	client, err := s3client.NewFromEnvironment(cmp.Or(u.endpoint, os.Getenv("AWS_ENDPOINT_URL")), 2*u.options.Concurrency+u.options.SmallConcurrency)
	if err != nil {
		return nil, err
	}
	u.options.Report, printer.isDryRun = printer.printResult, u.options.IsDryRun
	return importer.New(client, u.options), nil
}

func (u *uploadFlags) completeOptions() error {
	options := &u.options
	if options.Concurrency < 1 || options.Concurrency > maxImportConcurrency {
		return fmt.Errorf("--concurrency is %d, expected 1 to %d", options.Concurrency, maxImportConcurrency)
	}
	if err := catalog.ValidateBucketName(options.TargetBucket); err != nil && options.TargetBucket != "" {
		return fmt.Errorf("--to-bucket: %w", err)
	}
	for _, name := range u.settings {
		if !slices.Contains(importer.AllSettings, importer.Setting(name)) {
			return fmt.Errorf("--settings has %q, expected any of %s", name, joinSettings(importer.AllSettings))
		}
		options.Settings = append(options.Settings, importer.Setting(name))
	}
	return nil
}

func joinSettings(settings []importer.Setting) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(settings), "[]"), " ", ",")
}

// runWithTicks calls tick at each importProgressInterval until run returns.
func runWithTicks(run func() error, tick func()) error {
	done := make(chan error)
	go func() { done <- run() }()
	ticker := time.NewTicker(importProgressInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			tick()
		case err := <-done:
			return err
		}
	}
}

// runWithProgress prints the progress of run, and then its summary.
func (p *importPrinter) runWithProgress(ctx context.Context, getSummary func() importer.Summary, run func() error) error {
	started := time.Now()
	err := runWithTicks(run, func() { p.printProgress(getSummary(), time.Since(started)) })
	summary := getSummary()
	if err == nil || summary.GetDoneCount() > 0 {
		p.printSummary(&summary)
	}
	failedCount := summary.GetFailedCount()
	switch {
	case ctx.Err() != nil:
		return errors.New("interrupted; " + p.resumeAdvice)
	case err != nil && summary.GetDoneCount() > 0:
		return fmt.Errorf("%w; correct that, and %s", err, p.resumeAdvice)
	case err == nil && failedCount > 0:
		return fmt.Errorf("not %s: %d; the lines above name the causes", p.participle, failedCount)
	}
	return err
}

// importPrinter is safe for concurrent use.
type importPrinter struct {
	mutex               sync.Mutex
	output, errorOutput io.Writer
	isDryRun            bool
	// verb and participle name the action.
	verb, participle             string
	resumeAdvice, settingsAdvice string
}

func newImportPrinter(command *cobra.Command, verb, participle string) *importPrinter {
	return &importPrinter{
		output: command.OutOrStdout(), errorOutput: command.ErrOrStderr(), verb: verb, participle: participle,
		resumeAdvice: "run the same command again to continue",
	}
}

// printResult omits the ordinary results, of which there can be millions, except in a dry run.
func (p *importPrinter) printResult(result importer.Result) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	name := result.Name
	if !result.IsSetting {
		name = fmt.Sprintf("%q", name)
	}
	switch outcome := result.Outcome; {
	case outcome == importer.OutcomeFailed, outcome == importer.OutcomeInvalid:
		fmt.Fprintf(p.errorOutput, "Failed %s: %s\n", name, replaceControlCharacters(result.Cause.Error()))
	case outcome == importer.OutcomeKept:
		fmt.Fprintf(p.output, "Kept %s: %v\n", name, result.Cause)
	case outcome == importer.OutcomeReplaced:
		fmt.Fprintln(p.output, p.chooseText("Replaced", "Would replace"), name)
	case outcome == importer.OutcomeCreated && (p.isDryRun || result.IsSetting):
		fmt.Fprintln(p.output, p.chooseText("Created", "Would create"), name)
	}
}

// replaceControlCharacters keeps text from a file or a response from reaching the terminal as control codes.
func replaceControlCharacters(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return ' '
		}
		return character
	}, text)
}

func (p *importPrinter) chooseText(done, planned string) string {
	if p.isDryRun {
		return planned
	}
	return done
}

func (p *importPrinter) printProgress(summary importer.Summary, elapsed time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !summary.IsUploading {
		fmt.Fprintf(p.errorOutput, "Checking the manifest: %s objects so far\n", humanize.Comma(summary.Selected.Count))
		return
	}
	doneBytes := summary.SentBytes + summary.Objects[importer.OutcomeIdentical].Bytes + summary.Objects[importer.OutcomeKept].Bytes
	fmt.Fprintf(p.errorOutput, "%s of %s objects, %s of %s, at %s/s\n",
		humanize.Comma(summary.GetDoneCount()), humanize.Comma(summary.Selected.Count),
		humanize.IBytes(uint64(doneBytes)), humanize.IBytes(uint64(summary.Selected.Bytes)),
		humanize.IBytes(uint64(float64(summary.SentBytes)/elapsed.Seconds())))
}

func (p *importPrinter) printSummary(summary *importer.Summary) {
	created := summary.Objects[importer.OutcomeCreated]
	fmt.Fprintf(p.output, "%s: %d (%s)\n", p.chooseText("Objects "+p.participle, "Objects to "+p.verb), created.Count, humanize.IBytes(uint64(created.Bytes)))
	for _, line := range []struct {
		label string
		count int64
	}{
		{p.chooseText("Objects replaced", "Objects to replace"), summary.Objects[importer.OutcomeReplaced].Count},
		{"Objects that were there already", summary.Objects[importer.OutcomeIdentical].Count},
		{"Existing objects that differ and were kept (--replace overwrites them)", summary.Objects[importer.OutcomeKept].Count},
		{strings.ToUpper(p.participle[:1]) + p.participle[1:] + " objects that a lifecycle rule will expire", summary.ExpiringCount},
		{"Deletes that were not repeated (see " + export.RecordListName + ")", summary.DeleteCount},
		{"Other records that were not imported (see " + export.RecordListName + ")", summary.OtherRecordCount},
	} {
		if line.count > 0 {
			fmt.Fprintf(p.output, "%s: %d\n", line.label, line.count)
		}
	}
	if len(summary.OmittedSettings) > 0 {
		fmt.Fprintf(p.output, "Bucket settings were not restored. %s --settings %s.\n", p.settingsAdvice, joinSettings(summary.OmittedSettings))
	}
}
