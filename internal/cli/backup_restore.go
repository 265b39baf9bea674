package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"plenum/internal/backup/archive"
	"plenum/internal/backup/restore"
	"plenum/internal/config"
	"plenum/internal/importer"
)

// defaultListedCheckpoints is how many checkpoints plenum backup list shows without --since.
const defaultListedCheckpoints = 20

// bindBackup gives command the flags that name a backup, and makes it call run with that backup.
func bindBackup(command *cobra.Command, run func(ctx context.Context, files *backupFiles) error) *cobra.Command {
	from := command.Flags().String("from", "", "the `TARGET` of the backup: a directory, or s3://BUCKET[/PREFIX]")
	path := command.Flags().String("config", "", "take the target and its [s3] table from the follower's configuration `FILE`")
	storeFlags := addTargetFlags(command)
	command.Args = cobra.NoArgs
	command.RunE = func(*cobra.Command, []string) (err error) {
		settings := config.NewBackup()
		if *path != "" {
			if settings, err = config.LoadBackup(*path); err != nil {
				return err
			}
		}
		if storeFlags.apply(&settings.S3); *from == "" && settings.To == "" {
			return errors.New(`no backup is named: pass --from TARGET, or --config with a file that sets "to"`)
		}
		warnings := rate.Sometimes{Interval: retryWarningInterval}
		store, err := openTarget(cmp.Or(*from, settings.To), settings.S3, false, func(err error) {
			warnings.Do(func() {
				fmt.Fprintf(command.ErrOrStderr(), "Warning: the target fails: %s; trying again.\n", replaceControlCharacters(err.Error()))
			})
		})
		if err != nil {
			return err
		}
		defer store.Close()
		ctx, stop := watchSignals(command)
		defer stop()
		opened, err := archive.Open(ctx, store)
		if err != nil {
			return err
		}
		files := &backupFiles{warnings: command.ErrOrStderr(), isReported: map[string]bool{}}
		if files.Catalog, err = opened.LoadCatalog(ctx); err != nil {
			return err
		}
		files.ReportRedundancyLoss = files.reportRedundancyLoss
		return run(ctx, files)
	}
	return command
}

// backupFiles is a backup that prints a warning for each damaged file that others replace.
type backupFiles struct {
	*archive.Catalog
	warnings   io.Writer
	mutex      sync.Mutex
	isReported map[string]bool
}

func (f *backupFiles) reportRedundancyLoss(loss error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isReported[loss.Error()] {
		f.isReported[loss.Error()] = true
		fmt.Fprintf(f.warnings, "Warning: %s; other files replace it.\n", replaceControlCharacters(loss.Error()))
	}
}

// addTimeFlag gives command a flag for a moment, and returns its value.
func addTimeFlag(command *cobra.Command, name, usage string) *time.Time {
	value := new(time.Time)
	command.Flags().Func(name, usage, func(text string) (err error) {
		if *value, err = time.Parse(time.RFC3339, text); err != nil || value.IsZero() {
			return errors.New("expected a time with its zone, such as 2031-05-04T09:30:00Z or 2031-05-04T11:30:00+02:00")
		}
		return nil
	})
	return value
}

// addFilterFlags returns the function that parses the flags.
func addFilterFlags(command *cobra.Command, verb string) func() (archive.Filter, error) {
	includes := command.Flags().StringArray("include", nil, verb+" only `BUCKET[/PREFIX]`; repeat it to add more")
	excludes := command.Flags().StringArray("exclude", nil, "do not "+verb+" `BUCKET[/PREFIX]`; repeat it to add more")
	return func() (filter archive.Filter, err error) {
		if filter.Include, err = archive.ParseSelections(*includes); err != nil {
			return filter, fmt.Errorf("--include: %w", err)
		} else if filter.Exclude, err = archive.ParseSelections(*excludes); err != nil {
			return filter, fmt.Errorf("--exclude: %w", err)
		}
		return filter, nil
	}
}

func addWorkDirectoryFlag(command *cobra.Command) *string {
	return command.Flags().String("work-dir", "/var/tmp", "sort the list of objects below `DIR`, which needs about 300 bytes for each")
}

// listedCheckpoint is the JSON form of a checkpoint.
type listedCheckpoint struct {
	Number          uint64    `json:"number"`
	Time            time.Time `json:"time"`
	ObjectCount     int64     `json:"object_count"`
	Bytes           int64     `json:"bytes"`
	WrittenCount    int64     `json:"written_count"`
	DeletedCount    int64     `json:"deleted_count"`
	UnreadableCount int       `json:"unreadable_count"`
	History         string    `json:"history"`
}

func newListedCheckpoint(h archive.Header) listedCheckpoint {
	return listedCheckpoint{h.Number, h.Time, h.ObjectCount, h.ByteCount, h.WrittenCount, h.DeletedCount, h.UnreadableCount, h.History.String()}
}

type backupListing struct {
	Selection   string             `json:"selection"`
	Oldest      listedCheckpoint   `json:"oldest"`
	Latest      listedCheckpoint   `json:"latest"`
	Checkpoints []listedCheckpoint `json:"checkpoints"`
}

func newBackupListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list --from TARGET",
		Short: "List the checkpoints of a backup, with the writes and deletes of each",
		Example: `  plenum backup list --from /mnt/backup
  plenum backup list --config backup.toml --since 2031-05-04T09:00:00Z --until 2031-05-04T10:00:00Z`,
	}
	since := addTimeFlag(command, "since", "list all checkpoints from `TIME` on, instead of the last 20")
	until := addTimeFlag(command, "until", "list no checkpoint after `TIME`")
	isJSON := command.Flags().Bool("json", false, "print JSON")
	return bindBackup(command, func(ctx context.Context, files *backupFiles) error {
		limit := defaultListedCheckpoints
		if !since.IsZero() {
			limit = len(files.Segments)
		}
		listing, err := listBackup(ctx, files.Catalog, *since, *until, limit)
		if err != nil {
			return err
		} else if *isJSON {
			return printJSON(command.OutOrStdout(), listing)
		}
		return printBackupListing(command.OutOrStdout(), listing)
	})
}

func listBackup(ctx context.Context, files *archive.Catalog, since, until time.Time, limit int) (*backupListing, error) {
	oldest, err := files.FindOldestCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	latest, err := files.ListCheckpoints(ctx, time.Time{}, time.Time{}, 1)
	if err != nil {
		return nil, err
	}
	latest = append(latest, oldest)
	segment, err := files.ReadSegment(ctx, latest[0].Number)
	if err != nil && !errors.Is(err, archive.ErrDamaged) {
		return nil, err
	}
	listing := &backupListing{cmp.Or(segment.Filter, "unknown"), newListedCheckpoint(oldest), newListedCheckpoint(latest[0]), []listedCheckpoint{}}
	checkpoints, err := files.ListCheckpoints(ctx, since, until, limit)
	for _, checkpoint := range checkpoints {
		listing.Checkpoints = append(listing.Checkpoints, newListedCheckpoint(checkpoint))
	}
	return listing, err
}

func printBackupListing(output io.Writer, listing *backupListing) error {
	fmt.Fprintf(output, "A backup of %s, restorable from %s to %s.\n\n",
		replaceControlCharacters(listing.Selection), archive.FormatTime(listing.Oldest.Time), archive.FormatTime(listing.Latest.Time))
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TIME\tNUMBER\tOBJECTS\tSIZE\tWRITTEN\tDELETED\tNOTE")
	for index, c := range listing.Checkpoints {
		note := ""
		if c.UnreadableCount > 0 {
			note = fmt.Sprintf("lacks the newest version of %d", c.UnreadableCount)
		} else if index > 0 && c.History != listing.Checkpoints[index-1].History {
			note = "new history"
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%d\t%d\t%s\n",
			archive.FormatTime(c.Time), c.Number, c.ObjectCount, humanize.IBytes(uint64(c.Bytes)), c.WrittenCount, c.DeletedCount, note)
	}
	return table.Flush()
}

// resultCounter is the summary of work that does not go through an Importer.
type resultCounter struct {
	printer *importPrinter
	mutex   sync.Mutex
	summary importer.Summary
}

func (c *resultCounter) addResult(result importer.Result) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.summary.AddResult(result); result.Outcome == importer.OutcomeCreated {
		c.summary.SentBytes += result.Size
	}
	c.printer.printResult(result)
}

func (c *resultCounter) getSummary() importer.Summary {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.summary
}

func newBackupVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify --from TARGET",
		Short: "Check that every checkpoint of a backup can be restored",
		Long: `Read every file that a checkpoint needs, and check its checksums. The command changes nothing, and may run
beside the follower. It names each object that cannot be restored and each damaged file, and then exits with 1.`,
	}
	parseFilter, workDirectory := addFilterFlags(command, "verify"), addWorkDirectoryFlag(command)
	isQuick := command.Flags().Bool("quick", false, "check only that the packs exist and are long enough, and download no content")
	return bindBackup(command, func(ctx context.Context, files *backupFiles) (err error) {
		if err := files.StartCopyChecks(ctx); err != nil {
			return err
		}
		counter := &resultCounter{printer: newImportPrinter(command, "verify", "verified")}
		verification := &restore.Verification{Files: files.Catalog, SkipsContent: *isQuick, Report: counter.addResult}
		if verification.Filter, err = parseFilter(); err != nil {
			return err
		} else if verification.Workspace, err = restore.NewWorkspace(*workDirectory); err != nil {
			return err
		}
		defer verification.Workspace.Close()
		describeIntact := func() string {
			intact := counter.getSummary().Objects[importer.OutcomeIdentical]
			return fmt.Sprintf("Intact versions of objects: %s (%s)", humanize.Comma(intact.Count), humanize.IBytes(uint64(intact.Bytes)))
		}
		err = runWithTicks(func() error { return verification.Run(ctx) }, func() { fmt.Fprintln(command.ErrOrStderr(), describeIntact(), "so far") })
		if err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), describeIntact())
		if summary := counter.getSummary(); summary.GetFailedCount() > 0 {
			return fmt.Errorf("%w; the %d lines above name what cannot be restored", archive.ErrDamaged, summary.GetFailedCount())
		} else if len(files.isReported) > 0 {
			return fmt.Errorf("nothing is lost yet, but %d files are damaged or missing; replace each by its copy, NAME by copy/NAME or the reverse", len(files.isReported))
		}
		_, err = files.FindOldestCheckpoint(ctx)
		return err
	})
}

func newBackupRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore --from TARGET [--endpoint URL | --to-dir DIR]",
		Short: "Restore a checkpoint to a cluster or to files",
		Long: `Restore the last checkpoint at or before --time, or the latest one. It needs only the target.

With --endpoint, the objects are uploaded with their headers, tags, checksums and parts, so their
ETags stay. The credentials are AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. No existing object is
overwritten without --replace, nothing is deleted, and no bucket setting is restored without --settings.

With --to-dir, they are written as an export, which plenum import can upload.

Run the command again to continue after an interruption. The exit status is 1 if an object could not be restored.`,
		Example: `  plenum backup restore --from /mnt/backup --endpoint http://node-0:9000 --settings cors,policy
  plenum backup restore --config backup.toml --endpoint http://node-0:9000 --include tiles/run-1/ --time 2031-05-04T09:30:00Z
  plenum backup restore --from s3://vault/lab --target-endpoint https://s3.example.org --to-dir /mnt/files`,
	}
	moment := addTimeFlag(command, "time", "restore the last checkpoint at or before `TIME`, such as 2031-05-04T09:30:00Z")
	directory := command.Flags().String("to-dir", "", "write files to `DIR` instead of uploading")
	isCurrentOnly := command.Flags().Bool("current-only", false, "leave out noncurrent versions and delete markers")
	parseFilter, workDirectory, upload := addFilterFlags(command, "restore"), addWorkDirectoryFlag(command), addUploadFlags(command)
	for _, name := range []string{"endpoint", "settings", "to-bucket", "replace", "dry-run"} {
		command.MarkFlagsMutuallyExclusive("to-dir", name)
	}
	return bindBackup(command, func(ctx context.Context, files *backupFiles) error {
		printer := newImportPrinter(command, "restore", "restored")
		filter, err := parseFilter()
		filter.OmitsHistory = *isCurrentOnly
		var destination *importer.Importer
		if err == nil && *directory == "" {
			destination, err = upload.newImporter(printer)
		} else if err == nil {
			err = upload.completeOptions()
		}
		if err != nil {
			return err
		}
		workspace, err := restore.NewWorkspace(*workDirectory)
		if err != nil {
			return err
		}
		defer workspace.Close()
		plan, err := planRestore(ctx, printer, files.Catalog, *moment, filter, workspace)
		if err != nil {
			return err
		}
		if destination != nil {
			err = printer.runWithProgress(ctx, destination.GetSummary, func() error { return plan.Upload(ctx, destination) })
		} else {
			counter := &resultCounter{printer: printer, summary: importer.Summary{IsUploading: true, Selected: plan.Selected}}
			err = printer.runWithProgress(ctx, counter.getSummary, func() error {
				return plan.WriteFiles(ctx, *directory, upload.options.Concurrency, counter.addResult)
			})
		}
		if err == nil && len(plan.Losses) > 0 {
			return errors.New("the checkpoint is incomplete; the lines above name what it lacks")
		}
		return err
	})
}

func planRestore(
	ctx context.Context, printer *importPrinter, files *archive.Catalog, moment time.Time, filter archive.Filter, workspace *restore.Workspace,
) (plan *restore.Plan, _ error) {
	checkpoint, err := files.FindCheckpoint(ctx, moment)
	if err != nil {
		return nil, err
	}
	checkpointTime := archive.FormatTime(checkpoint.Time)
	err = runWithTicks(func() (err error) {
		plan, err = restore.NewPlan(ctx, files, checkpoint, filter, workspace)
		return err
	}, func() {
		fmt.Fprintf(printer.errorOutput, "Sorting the list of objects: %s steps so far\n", humanize.Comma(workspace.GetWriteCount()))
	})
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(printer.output, "Checkpoint %s: %s objects (%s) selected\n", checkpointTime, humanize.Comma(plan.Selected.Count), humanize.IBytes(uint64(plan.Selected.Bytes)))
	for _, loss := range plan.Losses {
		printer.printResult(importer.Result{Outcome: importer.OutcomeInvalid, Name: files.String(), Cause: loss})
	}
	printer.resumeAdvice = "run the same command with --time " + checkpointTime + " to continue"
	printer.settingsAdvice = "A lifecycle rule may be what deleted the objects, and a policy may publish them. To restore them, add"
	return plan, nil
}
