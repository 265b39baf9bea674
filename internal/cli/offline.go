package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"plenum/internal/config"
	"plenum/internal/export"
	"plenum/internal/store"
)

// offlineCacheSize suffices because verify and export read the index in order.
const offlineCacheSize = 128 << 20

// bindDataDirectory makes command call run with the store that --data-dir or else --config names.
func bindDataDirectory(command *cobra.Command, run func(arguments []string, options store.Options) error) *cobra.Command {
	bodyDirectories := command.Flags().StringArray("body-dir", nil,
		"a body `DIR`, once for each disk (default: those in the configuration, or with --data-dir those last used)")
	runWithStorage := func(arguments []string, storage config.Storage) error {
		if len(*bodyDirectories) > 0 {
			storage.BodyDirectories = *bodyDirectories
		}
		for _, path := range *bodyDirectories {
			if info, err := os.Stat(path); err != nil || !info.IsDir() {
				return fmt.Errorf("--body-dir %q: %w", path, cmp.Or[error](err, syscall.ENOTDIR))
			}
		}
		return run(arguments, store.Options{
			Directory: storage.DataDirectory, BodyDirectories: storage.BodyDirectories, CacheBytes: offlineCacheSize,
		})
	}
	bindConfig(command, func(arguments []string, settings *config.Config) error {
		return runWithStorage(arguments, settings.Storage)
	})
	directory := command.Flags().String("data-dir", "", "the data `DIR`, to work without a configuration file")
	command.MarkFlagsMutuallyExclusive("config", "data-dir")
	runWithConfig := command.RunE
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if *directory == "" {
			return runWithConfig(command, arguments)
		}
		return runWithStorage(arguments, config.Storage{DataDirectory: *directory})
	}
	return command
}

func printDirectoryReport(output io.Writer, report *store.DirectoryReport) {
	for _, problem := range report.Problems {
		fmt.Fprintln(output, "Damaged:", problem)
	}
	switch {
	case report.Stale:
		fmt.Fprintln(output,
			"The directory is stale: until the node has recovered, it may hold deleted objects or lack some.")
	case report.Incomplete:
		fmt.Fprintln(output,
			"The directory is incomplete: it was empty or restored, and the node has not finished recovering.")
	}
	if report.TornBytes > 0 {
		fmt.Fprintf(output, "The last %d bytes of the log are not a whole commit and were ignored. "+
			"That is normal after a crash, and in a copy of a running node.\n", report.TornBytes)
	}
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check a stopped node's data directory",
		Long: `Check every checksum and digest in a stopped node's data and body directories, and
that its index, log, body files and blobs belong together. The exit status is 1 if
anything is damaged or missing, or if the node had not finished recovering.

No data is modified. Damage that a start would not notice is listed in the file
` + store.FindingsName + ` of the data directory, so that the next start repairs it.`,
	}
	isReadOnly := command.Flags().Bool("read-only", false, "do not write "+store.FindingsName+", as for a backup")
	return bindDataDirectory(command, func(_ []string, options store.Options) error {
		report, err := store.Verify(command.Context(), options)
		if err != nil {
			return err
		}
		output := command.OutOrStdout()
		printDirectoryReport(output, &report.DirectoryReport)
		fmt.Fprintf(output, "Objects:     %d\nTombstones:  %d\nVerified:    %s\nDigest:      %s\n",
			report.ObjectCount, report.TombstoneCount, humanize.IBytes(uint64(report.VerifiedBytes)), report.Digest)
		if report.HistoryCount > 0 {
			fmt.Fprintf(output, "History:     %d versions and delete markers\n", report.HistoryCount)
		}
		switch {
		case report.ProblemCount > 0:
			return fmt.Errorf("problems found: %d; %s", report.ProblemCount, saveFindings(&report.Findings, options, *isReadOnly))
		case report.Stale || report.Incomplete:
			return errors.New("the data directory is stale or incomplete; run the node until it votes")
		case report.IsLogIncomplete:
			return errors.New(`the log cannot rebuild the index; run the node until it logs "the log has a copy of every record"`)
		}
		fmt.Fprintln(output, "No damage found.")
		return nil
	})
}

// saveFindings passes findings to the node's next start unless isReadOnly is set, and returns the advice for the operator.
func saveFindings(findings *store.Findings, options store.Options, isReadOnly bool) string {
	const startAdvice = "start the node, which repairs them from its peers"
	const scrubAdvice = "only once a read or the scrub finds it, which can take weeks"
	if findings.IsEmpty() {
		return startAdvice
	}
	err := errors.New("--read-only is set")
	if !isReadOnly {
		err = cmp.Or(findings.Save(options), copyOwner(options.Directory, filepath.Join(options.Directory, store.FindingsName)))
	}
	switch {
	case err != nil:
		return fmt.Sprintf("they are not saved for the node (%v), so it repairs corrupt content %s", err, scrubAdvice)
	case findings.OmittedKeyCount > 0:
		return fmt.Sprintf("%s, but the content of %d keys %s; run verify again afterwards", startAdvice, findings.OmittedKeyCount, scrubAdvice)
	}
	return startAdvice
}

// copyOwner lets the node read a file that root has created in its directory.
func copyOwner(directory, path string) error {
	var status syscall.Stat_t
	if err := syscall.Stat(directory, &status); err != nil || int(status.Uid) == os.Geteuid() {
		return err
	}
	return os.Lchown(path, int(status.Uid), int(status.Gid))
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export OUTPUT_DIR",
		Short: "Copy a stopped node's objects to plain files",
		Long: `Copy a stopped node's objects to OUTPUT_DIR/BUCKET/KEY, verifying each, with no cluster.
The data directory may be read-only.

OUTPUT_DIR must be absent, or empty but for lost+found. Keys that cannot be paths are
escaped. ` + export.ManifestName + ` has each file's key, headers, tags and checksums, and
` + export.BucketListName + ` each bucket's settings. ` + export.VersionListName + ` lists the noncurrent
versions. The exit status is 1 if damaged objects were skipped,
or if the data directory is known to be stale or incomplete.`,
		Args: cobra.ExactArgs(1),
	}
	var selection export.Options
	command.Flags().StringVar(&selection.Bucket, "bucket", "", "export only this `BUCKET`")
	command.Flags().StringVar(&selection.KeyPrefix, "prefix", "",
		"export only the keys in --bucket that start with `PREFIX`")
	command.Flags().BoolVar(&selection.IsCurrentOnly, "current-only", false, "leave out noncurrent versions and delete markers")
	selection.ReportSkipped = func(bucket, key string, cause error) {
		command.PrintErrf("Skipped %q: %v\n", bucket+"/"+key, cause)
	}
	return bindDataDirectory(command, func(arguments []string, options store.Options) error {
		if selection.Bucket == "" && selection.KeyPrefix != "" {
			return errors.New("--prefix needs --bucket")
		}
		selection.OutputDirectory = arguments[0]
		var summary export.Summary
		var isSourceComplete bool
		err := store.ReadDirectory(options, func(source *store.Reader) (err error) {
			if isSourceComplete, err = checkExportSource(command.ErrOrStderr(), source); err != nil {
				return err
			}
			summary, err = export.Run(command.Context(), source, selection)
			return err
		})
		if err != nil {
			return err
		}
		printExportSummary(command.OutOrStdout(), &summary)
		switch {
		case summary.SkippedCount > 0:
			return fmt.Errorf("damaged objects skipped: %d; export them from another node", summary.SkippedCount)
		case !isSourceComplete:
			return errors.New("the data directory is stale or incomplete, and so is the export; export from another node")
		}
		return nil
	})
}

// checkExportSource prints what source is known to lack, and reports whether that is nothing.
func checkExportSource(output io.Writer, source *store.Reader) (isComplete bool, err error) {
	report, err := source.CheckDirectory()
	if err != nil {
		return false, err
	}
	printDirectoryReport(output, &report)
	if count := source.GetTentativeCount(); count > 0 {
		fmt.Fprintf(output, "Unconfirmed writes and deletes, which the export treats as successful: %d\n", count)
	}
	suspectKeys, err := source.ListSuspectKeys()
	for _, key := range suspectKeys {
		fmt.Fprintf(output, "Damaged: the latest version of key %q may be missing\n", key)
	}
	return report.ProblemCount == 0 && !report.Stale && !report.Incomplete && len(suspectKeys) == 0, err
}

func printExportSummary(output io.Writer, summary *export.Summary) {
	fmt.Fprintf(output, "Objects exported: %d (%s)\n", summary.ObjectCount, humanize.IBytes(uint64(summary.ByteCount)))
	if summary.VersionCount > 0 {
		fmt.Fprintf(output, "Noncurrent versions and delete markers exported: %d (%s)\n", summary.VersionCount, humanize.IBytes(uint64(summary.VersionBytes)))
	}
	if summary.ObsoleteCount > 0 {
		fmt.Fprintf(output, "Objects of deleted buckets left out: %d\n", summary.ObsoleteCount)
	}
	if summary.UploadCount > 0 {
		fmt.Fprintf(output, "Incomplete multipart uploads left out: %d\n", summary.UploadCount)
	}
	fmt.Fprintln(output, "Access keys are not exported.\n"+
		"This is one node's disk. It lacks the writes, and still has the objects of the deletes, that the node missed.")
}
