package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"plenum/internal/bench/report"
)

// NewCommand returns `plenum bench` with its subcommands.
func NewCommand() *cobra.Command {
	var flags runFlags
	command := &cobra.Command{
		Use:   "bench",
		Short: "Generate load against S3 endpoints and verify every answer",
		Long: "Write a data set to the bucket, run a mix of operations over it, and report rates and latencies.\n" +
			"The exit status is not 0 if any answer is wrong or no request succeeds. Written objects are not removed.",
		Example: "  plenum bench --lab --duration 60s\n" +
			"  plenum bench --mix get --sizes 256KiB --keys 2000\n" +
			"  plenum bench --mix get=9,overwrite=1 --rate 5000 --output result.json",
		Args:         cobra.NoArgs,
		SilenceUsage: true,
		RunE:         runInterruptibly(flags.runBenchmark),
	}
	flags.addFlags(command.Flags())
	command.AddCommand(newSuiteCommand(), newScanCommand(), newMergeCommand(), newPlotCommand(), newFloorCommand(),
		newQueueCommand())
	return command
}

// runInterruptibly ends run's context on the first SIGINT or SIGTERM.
func runInterruptibly(run func(context.Context, *cobra.Command) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) error {
		ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		return run(ctx, command)
	}
}

// runFlags holds the flags of `plenum bench`.
type runFlags struct {
	target   targetFlags
	report   reportFlags
	workload workload

	isLab                    bool
	scale                    float64
	skipPrefill, prefillOnly bool
	startUnixSeconds         int64
}

// addWorkloadFlags adds the flags that single runs and the suite share.
func addWorkloadFlags(set *pflag.FlagSet, workload *workload) {
	*workload = getDefaultWorkload()
	set.Uint64Var(&workload.keyCount, "keys", workload.keyCount, "number of prefilled keys")
	set.Uint64Var(&workload.seed, "seed", workload.seed, "seed of the data set's sizes and bodies")
	set.Float64Var(&workload.skew, "skew", workload.skew, "Zipf exponent of key popularity; 0 is uniform")
	set.IntVar(&workload.connectionCount, "connections", workload.connectionCount, "connections over all endpoints")
	set.DurationVar(&workload.warmup, "warmup", workload.warmup, "verified but unmeasured load before the measurement")
	set.DurationVar(&workload.duration, "duration", workload.duration, "length of the measurement")
	set.StringVar(&workload.multipartSize, "multipart-size", workload.multipartSize, "size of a multipart object")
	set.StringVar(&workload.partSize, "part-size", workload.partSize, "size of a multipart object's parts")
}

// addScheduleFlags adds the flags that single runs and the queue model share.
func addScheduleFlags(set *pflag.FlagSet, workload *workload) {
	set.StringVar(&workload.mix, "mix", workload.mix, "NAME[=WEIGHT],... of "+strings.Join(getOperationNames(), ", "))
	set.StringVar(&workload.sizes, "sizes", workload.sizes, `body sizes: one (4KiB), a range (1KiB-16KiB), `+
		`"lab" (16 KB to 8 MB, mean 333 KB) or "lab-sparse" (the same sizes, mostly zeros)`)
	set.StringVar(&workload.prefix, "prefix", "", `key prefix of the data set (default "tiles-SIZES/")`)
	set.Uint64Var(&workload.scheduleSeed, "schedule-seed", 0,
		"seed of an open loop's send times and, without --burst, of its operations and keys (default random)")
}

func (flags *runFlags) addFlags(set *pflag.FlagSet) {
	workload := &flags.workload
	flags.target.addFlags(set)
	flags.report.addFlags(set)
	addWorkloadFlags(set, workload)
	addScheduleFlags(set, workload)
	set.Float64Var(&workload.rate, "rate", 0, "requests per second of an open loop; 0 runs a closed loop")
	set.StringVar(&workload.burstSizes, "burst", "", "requests that a viewer sends at once, such as 20-60; --rate then counts bursts, and --connections viewers")
	set.DurationVar(&workload.roundTrip, "round-trip", 0, "delay before each operation, which emulates a distant client")
	set.BoolVar(&workload.isAnonymous, "anonymous", false, "send reads unsigned, and writes too if there are no credentials")
	set.IntVar(&workload.generatorCount, "generator-count", 1, "number of generator processes that divide the rate, connections and written keys")
	set.IntVar(&workload.generatorIndex, "generator-index", 0, "index of this generator process, from 0")
	set.StringVar(&flags.workload.healthPath, "health-path", "", "while a GET of this path fails or takes 1 s, an open loop sends the endpoint's share to the others")
	set.Int64Var(&flags.startUnixSeconds, "start-at", 0, "Unix time at which the warm-up starts")
	set.BoolVar(&flags.isLab, "lab", false, fmt.Sprintf("default to --rate %d --connections %d --sizes %s --mix %s", labRate, labConnectionCount, labSizes, labMix))
	set.Float64Var(&flags.scale, "scale", 1, "factor on the rate and connections that --lab sets")
	set.BoolVar(&flags.skipPrefill, "skip-prefill", false, "use the keys that an earlier run wrote with the same --prefix, --sizes and --seed")
	set.BoolVar(&flags.prefillOnly, "prefill-only", false, "write the keys and exit")
}

// applyLabPreset sets the lab load times scale, except for the values whose flag isSet.
func (workload *workload) applyLabPreset(scale float64, isSet func(flagName string) bool) error {
	if !(scale > 0 && scale <= 100) {
		return fmt.Errorf("--scale %g: expected more than 0 and at most 100", scale)
	}
	if !isSet("mix") {
		workload.mix = labMix
	}
	if !isSet("sizes") {
		workload.sizes = labSizes
	}
	if !isSet("rate") {
		workload.rate = labRate * scale
	}
	if !isSet("connections") {
		workload.connectionCount = int(math.Ceil(labConnectionCount * scale))
	}
	return nil
}

func (flags *runFlags) buildRun(set *pflag.FlagSet) (*run, error) {
	workload := flags.workload
	switch {
	case flags.skipPrefill && flags.prefillOnly:
		return nil, errors.New("--skip-prefill and --prefill-only exclude each other")
	case workload.generatorCount > 1 && !flags.skipPrefill && !flags.prefillOnly:
		return nil, errors.New("--generator-count above 1 needs two steps: --prefill-only on every generator, then --skip-prefill")
	case flags.isLab:
		if err := workload.applyLabPreset(flags.scale, set.Changed); err != nil {
			return nil, err
		}
	case set.Changed("scale"):
		return nil, errors.New("--scale needs --lab")
	}
	if flags.startUnixSeconds != 0 {
		workload.startTime = time.Unix(flags.startUnixSeconds, 0)
	}
	target, err := flags.target.buildTarget()
	if err != nil {
		return nil, err
	}
	// An invalid selection is refused now instead of after the run.
	if _, err := report.NewReport(&report.Result{Endpoints: target.getURLs(), Seconds: max(workload.duration, 1).Seconds()}, flags.report.selection); err != nil {
		return nil, err
	}
	return newStandaloneRun(target, workload)
}

func (flags *runFlags) runBenchmark(ctx context.Context, command *cobra.Command) error {
	run, err := flags.buildRun(command.Flags())
	if err != nil {
		return err
	}
	if err := run.createBucket(); err != nil {
		return err
	}
	if flags.prefillOnly || (!flags.skipPrefill && run.mix.needsPrefill()) {
		command.PrintErrf("prefilling %d keys under %s/%s\n", run.model.keyCount, run.target.bucket, run.model.prefix)
		if err := run.prefillKeys(ctx, 0); err != nil || flags.prefillOnly {
			return err
		}
	}
	result, err := run.measureLoad(ctx)
	if err != nil {
		return err
	}
	return flags.report.writeReport(command.OutOrStdout(), result)
}

// outputFlags choose between text and JSON.
type outputFlags struct {
	isJSON bool
	path   string
}

func (flags *outputFlags) addFlags(set *pflag.FlagSet) {
	set.BoolVar(&flags.isJSON, "json", false, "print JSON instead of text")
	set.StringVar(&flags.path, "output", "", "also write the JSON to this file")
}

func (flags *outputFlags) writeOutput(writer io.Writer, text string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	data = append(data, '\n')
	if flags.isJSON {
		text = string(data)
	}
	_, err = io.WriteString(writer, text)
	if flags.path != "" {
		err = errors.Join(err, os.WriteFile(flags.path, data, 0o644))
	}
	return err
}

// reportFlags choose what is reported of one result.
type reportFlags struct {
	output    outputFlags
	selection report.Selection
	text      report.TextOptions
}

func addSelectionFlags(set *pflag.FlagSet, selection *report.Selection) {
	set.StringSliceVar(&selection.ExcludedEndpoints, "exclude", nil, "endpoints, by URL or index, to leave out of the figures")
	set.IntVar(&selection.FromSecond, "from", 0, "first second of the measurement to report")
	set.IntVar(&selection.ToSecond, "to", 0, "second at which to end the report (default the last)")
}

func (flags *reportFlags) addFlags(set *pflag.FlagSet) {
	flags.output.addFlags(set)
	addSelectionFlags(set, &flags.selection)
	set.BoolVar(&flags.text.PerEndpoint, "per-endpoint", false, "add a table for each endpoint")
	set.BoolVar(&flags.text.Series, "series", false, "add a table of every second")
}

func (flags *reportFlags) writeReport(writer io.Writer, result *report.Result) error {
	figures, err := report.NewReport(result, flags.selection)
	if err != nil {
		return err
	}
	return errors.Join(flags.output.writeOutput(writer, figures.FormatText(flags.text), figures), figures.CheckAnswers())
}
