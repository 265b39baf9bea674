package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"plenum/internal/catalog"
	"plenum/internal/config"
	"plenum/internal/export"
	"plenum/internal/record"
	"plenum/internal/store"
)

// offlineCacheSize suffices because verify and export read the index in order.
const offlineCacheSize = 128 << 20

// bindDataDirectory makes command call run with the store that --data-dir or else --config names.
func bindDataDirectory(command *cobra.Command, run func(arguments []string, options store.Options) error) *cobra.Command {
	bindConfig(command, func(arguments []string, settings *config.Config) error {
		return run(arguments, store.Options{Directory: settings.Storage.DataDirectory, CacheBytes: offlineCacheSize})
	})
	directory := command.Flags().String("data-dir", "", "the data `DIR`, to work without a configuration file")
	command.MarkFlagsMutuallyExclusive("config", "data-dir")
	runWithConfig := command.RunE
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if *directory == "" {
			return runWithConfig(command, arguments)
		}
		return run(arguments, store.Options{Directory: *directory, CacheBytes: offlineCacheSize})
	}
	return command
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check a stopped node's data directory",
		Long:  "Check the index, the digests and every checksum in a stopped node's data directory.\nNothing is modified. The exit status is 1 if anything is damaged.",
	}
	return bindDataDirectory(command, func(_ []string, options store.Options) error {
		report, err := store.Verify(command.Context(), options)
		if err != nil {
			return err
		}
		output := command.OutOrStdout()
		for _, problem := range report.Problems {
			fmt.Fprintln(output, "Damaged:", problem)
		}
		fmt.Fprintf(output, "Objects:     %d\nTombstones:  %d\nVerified:    %s\nDigest:      %s\n",
			report.ObjectCount, report.TombstoneCount, humanize.IBytes(uint64(report.VerifiedBytes)), report.Digest)
		if report.Stale {
			fmt.Fprintln(output, "The directory is stale: until the node has recovered, it may hold deleted objects or lack some.")
		}
		if report.ProblemCount > 0 {
			return fmt.Errorf("problems found: %d; start the node to repair them from its peers", report.ProblemCount)
		}
		fmt.Fprintln(output, "No damage found.")
		return nil
	})
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export OUTPUT_DIR",
		Short: "Copy a stopped node's objects to plain files",
		Long: `Copy a stopped node's objects to OUTPUT_DIR/BUCKET/KEY, verifying each, with no cluster.

OUTPUT_DIR must be empty or absent. Keys that cannot be paths are escaped, and
` + export.ManifestName + ` maps each file to its key. Damaged objects are listed and
skipped, and the exit status is then 1.`,
		Args: cobra.ExactArgs(1),
	}
	bucket := command.Flags().String("bucket", "", "export only this `BUCKET`")
	keyPrefix := command.Flags().String("prefix", "", "export only the keys in --bucket that start with `PREFIX`")
	return bindDataDirectory(command, func(arguments []string, options store.Options) error {
		prefix := string(record.ObjectKeySpace)
		if *bucket != "" {
			prefix = catalog.NewObjectItem(*bucket, &catalog.Object{Key: *keyPrefix}, nil).Key
		} else if *keyPrefix != "" {
			return errors.New("--prefix needs --bucket")
		}
		return exportObjects(command, options, prefix, arguments[0])
	})
}

func exportObjects(command *cobra.Command, options store.Options, prefix, outputDirectory string) (err error) {
	// The writer is created at the first object, so that a refused export leaves nothing behind.
	var writer *export.Writer
	var objectCount, byteCount, skippedCount int64
	err = store.Walk(command.Context(), options, prefix, func(source *record.Record, content io.Reader) error {
		bucket, object, err := catalog.DecodeObject(source)
		if err == nil && writer == nil {
			writer, err = export.NewWriter(outputDirectory)
		}
		if err != nil {
			return err
		}
		err = writer.WriteObject(bucket, object, content)
		if errors.As(err, new(export.ContentError)) {
			skippedCount++
			command.PrintErrf("Skipped %q: %v\n", bucket+"/"+object.Key, err)
			return nil
		}
		objectCount, byteCount = objectCount+1, byteCount+object.Size
		return err
	})
	if writer != nil {
		err = errors.Join(err, writer.Close())
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Objects exported: %d (%s)\n", objectCount, humanize.IBytes(uint64(byteCount)))
	if skippedCount > 0 {
		return fmt.Errorf("damaged objects skipped: %d; export them from another node", skippedCount)
	}
	return nil
}
