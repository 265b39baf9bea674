package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"os"

	"github.com/spf13/cobra"

	"plenum/internal/bench/dataset"
	"plenum/internal/bench/floor"
	"plenum/internal/bench/report"
)

func newMergeCommand() *cobra.Command {
	var flags reportFlags
	command := &cobra.Command{
		Use:   "merge RESULT.json...",
		Short: "Report one saved result again, or merge those of concurrent generators",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			command.SilenceUsage = true
			result, err := report.ReadResults(paths)
			if err != nil {
				return err
			}
			return flags.writeReport(command.OutOrStdout(), result)
		},
	}
	flags.addFlags(command.Flags())
	return command
}

func newPlotCommand() *cobra.Command {
	var selection report.Selection
	var title, eventsPath string
	var operationNames []string
	command := &cobra.Command{
		Use:          "plot RESULT.json...",
		Short:        "Print an SVG timeline of saved results",
		Args:         cobra.MinimumNArgs(1),
		SilenceUsage: true,
		RunE: func(command *cobra.Command, paths []string) error {
			result, err := report.ReadResults(paths)
			if err != nil {
				return err
			}
			figures, err := report.NewReport(result, selection)
			if err != nil {
				return err
			}
			eventsText, err := os.ReadFile(cmp.Or(eventsPath, os.DevNull))
			if err != nil {
				return err
			}
			events, err := report.ParseEvents(string(eventsText))
			if err != nil {
				return fmt.Errorf("%s: %w", eventsPath, err)
			}
			image, err := figures.FormatSVG(cmp.Or(title, result.Workload), operationNames, events)
			if err != nil {
				return err
			}
			_, err = io.WriteString(command.OutOrStdout(), image)
			return err
		},
	}
	addSelectionFlags(command.Flags(), &selection)
	command.Flags().StringVar(&title, "title", "", "title (default the workload)")
	command.Flags().StringVar(&eventsPath, "events", "", `file of markers, one "UNIX_SECONDS LABEL" per line`)
	command.Flags().StringSliceVar(&operationNames, "operations", []string{report.TotalOperation}, "operations whose p99 is drawn")
	return command
}

func newFloorCommand() *cobra.Command {
	var address, memory string
	command := &cobra.Command{
		Use:          "floor",
		Short:        "Serve objects from memory without authentication, as the baseline for latency and CPU cost",
		Args:         cobra.NoArgs,
		SilenceUsage: true,
		RunE: runInterruptibly(func(ctx context.Context, command *cobra.Command) error {
			maxBytes, err := dataset.ParseSize(memory)
			if err != nil {
				return fmt.Errorf("--memory: %w", err)
			}
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			context.AfterFunc(ctx, func() { _ = listener.Close() })
			fmt.Fprintf(command.OutOrStdout(), "serving http://%s as process %d\n", listener.Addr(), os.Getpid())
			return floor.NewServer(floor.NewStore(maxBytes).HandleRequest).Serve(listener)
		}),
	}
	command.Flags().StringVar(&address, "listen", "127.0.0.1:8900", "address to listen on")
	command.Flags().StringVar(&memory, "memory", "4GiB", "total size of objects above which a PUT is refused")
	return command
}
