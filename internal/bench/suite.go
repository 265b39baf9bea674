package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"plenum/internal/bench/report"
)

const (
	smallSize, largeSize = "4KiB", "256KiB"
	// largeKeyDivisor gives the large data set a tenth of the keys of the small ones.
	largeKeyDivisor = 10
	// pauseMargin is the measured time before the pause and after it.
	pauseMargin = 2 * time.Second

	labCase, anonymousCase, pauseCase = "lab", "anonymous-4k", "pause"
)

// suiteCase is a closed loop unless prepareRun makes it otherwise.
type suiteCase struct {
	name, sizes, mix string
	// maxConnectionCount, if not 0, lowers --connections for operations that are long or large.
	maxConnectionCount int
}

// Reads come first, so that they do not run beside the background work that writes leave behind.
var suiteCases = []suiteCase{
	{"get-4k", smallSize, "get", 0},
	{"head-4k", smallSize, "head", 0},
	{"not-found", smallSize, "not-found", 0},
	{"range-4k", smallSize, "range", 0},
	{anonymousCase, smallSize, "get", 0},
	{"list-1000", smallSize, "list", 16},
	{"list-one", smallSize, "list-one", 16},
	{"list-delimiter", smallSize, "list-delimiter", 16},
	{"get-256k", largeSize, "get", 0},
	{"head-256k", largeSize, "head", 0},
	{"range-256k", largeSize, "range", 0},
	{"put-4k", smallSize, "put", 0},
	{"mixed-4k", smallSize, "get=20,put=1,overwrite=1", 0},
	{"delete", smallSize, "delete=10,not-found=1", 0},
	{"delete-objects", smallSize, "delete-objects=100,not-found=1", 0},
	{"copy-4k", smallSize, "copy=10,get-new=1", 0},
	{"put-256k", largeSize, "put", 64},
	{"copy-256k", largeSize, "copy=10,get-new=1", 64},
	{"multipart", largeSize, "multipart=10,get-new=1", 8},
	{labCase, labSizes, labMix, 0},
	{pauseCase, smallSize, "get", 0},
}

// caseResult holds a report, an error, or both.
type caseResult struct {
	Name   string         `json:"name"`
	Error  string         `json:"error,omitempty"`
	Report *report.Report `json:"report,omitempty"`
}

// suite runs the standard cases one after another. Cases with equal sizes share a prefilled model.
type suite struct {
	targetFlags targetFlags
	output      outputFlags
	workload    workload

	caseNames      []string
	prefillLimit   time.Duration
	labScale       float64
	isPublic       bool
	pausedProcess  string
	pausedEndpoint string
	pauseDuration  time.Duration
	pauseRate      float64

	target      *target
	models      map[string]*model
	isPrefilled map[*model]bool
}

func getCaseNames() []string {
	names := make([]string, len(suiteCases))
	for index, suiteCase := range suiteCases {
		names[index] = suiteCase.name
	}
	return names
}

func newSuiteCommand() *cobra.Command {
	suite := &suite{models: map[string]*model{}, isPrefilled: map[*model]bool{}}
	command := &cobra.Command{
		Use:          "suite",
		Short:        "Run the standard cases and print a Markdown table",
		Args:         cobra.NoArgs,
		SilenceUsage: true,
		RunE:         runInterruptibly(suite.runCases),
	}
	set := command.Flags()
	suite.targetFlags.addFlags(set)
	suite.output.addFlags(set)
	addWorkloadFlags(set, &suite.workload)
	set.StringSliceVar(&suite.caseNames, "cases", nil, "cases to run (default all that the flags allow): "+strings.Join(getCaseNames(), ", "))
	set.DurationVar(&suite.prefillLimit, "prefill-limit", 20*time.Second, "time after which a prefill stops and the cases use the keys written; 0 for none")
	set.Float64Var(&suite.labScale, "scale", 1, "factor on the rate and connections of the lab case")
	set.BoolVar(&suite.isPublic, "set-public-policy", false, "replace the bucket's policy with public read access, and run "+anonymousCase)
	set.StringVar(&suite.pausedProcess, "pause-pid", "", "pid or pid file of the local process that the pause case stops with SIGSTOP")
	set.StringVar(&suite.pausedEndpoint, "pause-endpoint", "0", "URL or index of that process's endpoint, which the pause case leaves out of its figures")
	set.DurationVar(&suite.pauseDuration, "pause-duration", 5*time.Second, "length of the pause")
	set.Float64Var(&suite.pauseRate, "pause-rate", 1000, "GETs per second during the pause case")
	return command
}

// preparedCase is a validated case.
type preparedCase struct {
	name      string
	run       *run
	selection report.Selection
}

func (suite *suite) prepareCases() ([]preparedCase, error) {
	names := suite.caseNames
	if len(names) == 0 {
		names = slices.DeleteFunc(getCaseNames(), func(name string) bool {
			return (name == anonymousCase && !suite.isPublic) || (name == pauseCase && suite.pausedProcess == "")
		})
	}
	var cases []preparedCase
	for _, name := range names {
		index := slices.Index(getCaseNames(), name)
		if index < 0 {
			return nil, fmt.Errorf("--cases: unknown case %q; expected one of %s", name, strings.Join(getCaseNames(), ", "))
		}
		run, err := suite.prepareRun(suiteCases[index])
		if err != nil {
			return nil, err
		}
		prepared := preparedCase{name: name, run: run}
		if name == pauseCase {
			if err := suite.preparePause(&prepared); err != nil {
				return nil, err
			}
		}
		cases = append(cases, prepared)
	}
	return cases, nil
}

func (suite *suite) prepareRun(suiteCase suiteCase) (*run, error) {
	workload := suite.workload
	workload.sizes, workload.mix, workload.isAnonymous = suiteCase.sizes, suiteCase.mix, suiteCase.name == anonymousCase
	if suiteCase.maxConnectionCount != 0 {
		workload.connectionCount = min(workload.connectionCount, suiteCase.maxConnectionCount)
	}
	if suiteCase.sizes == largeSize {
		workload.keyCount = (workload.keyCount + largeKeyDivisor - 1) / largeKeyDivisor
	}
	var err error
	switch suiteCase.name {
	case labCase:
		err = workload.applyLabPreset(suite.labScale, func(string) bool { return false })
	case pauseCase:
		workload.rate, workload.duration = suite.pauseRate, suite.pauseDuration+2*pauseMargin
	}
	if err == nil && suite.models[workload.sizes] == nil {
		suite.models[workload.sizes], err = newModel(&workload)
	}
	if err != nil {
		return nil, err
	}
	return newRun(suite.target, workload, suite.models[workload.sizes])
}

func (suite *suite) preparePause(prepared *preparedCase) error {
	if suite.pausedProcess == "" || len(suite.target.endpoints) < 2 || suite.pauseRate <= 0 {
		return errors.New("the pause case needs --pause-pid, a positive --pause-rate and at least two endpoints")
	}
	pid, err := resolvePID(suite.pausedProcess)
	if err != nil {
		return fmt.Errorf("--pause-pid: %w", err)
	}
	prepared.run.injectFault = func(ctx context.Context) error {
		if !waitUntil(ctx, time.Now().Add(pauseMargin)) {
			return nil
		}
		return pauseProcess(ctx, pid, suite.pauseDuration)
	}
	prepared.selection.ExcludedEndpoints, err = report.ResolveEndpoints([]string{suite.pausedEndpoint}, suite.target.getURLs())
	return err
}

// runCases continues after a failed case, and fails at the end.
func (suite *suite) runCases(ctx context.Context, command *cobra.Command) (err error) {
	if suite.target, err = suite.targetFlags.buildTarget(); err != nil {
		return err
	}
	cases, err := suite.prepareCases()
	if err != nil {
		return err
	}
	if err := cases[0].run.createBucket(); err != nil {
		return err
	}
	var results []caseResult
	var failures []error
	for _, prepared := range cases {
		if ctx.Err() != nil {
			break
		}
		result := caseResult{Name: prepared.name}
		if result.Report, err = suite.runCase(ctx, prepared); err != nil {
			result.Error = err.Error()
			failures = append(failures, fmt.Errorf("case %s: %w", prepared.name, err))
		}
		if result.Report != nil {
			command.PrintErrf("== %s: %s\n", prepared.name, result.Report.FormatText(report.TextOptions{}))
		}
		results = append(results, result)
	}
	document := map[string]any{"version": report.FormatVersion, "cases": results}
	return errors.Join(append(failures, ctx.Err(), suite.output.writeOutput(command.OutOrStdout(), formatMarkdown(results), document))...)
}

func (suite *suite) runCase(ctx context.Context, prepared preparedCase) (*report.Report, error) {
	run := prepared.run
	if prepared.name == anonymousCase && suite.isPublic {
		if err := run.setPublicPolicy(); err != nil {
			return nil, err
		}
	}
	if run.mix.needsPrefill() && !suite.isPrefilled[run.model] {
		if err := run.prefillKeys(ctx, suite.prefillLimit); err != nil {
			return nil, err
		}
		suite.isPrefilled[run.model] = true
	}
	result, err := run.measureLoad(ctx)
	if err != nil {
		return nil, err
	}
	figures, err := report.NewReport(result, prepared.selection)
	if err != nil {
		return nil, err
	}
	return figures, figures.CheckAnswers()
}

// formatMarkdown prints one row per operation, and a total for cases with several. A case's last row has its CPU cost.
func formatMarkdown(results []caseResult) string {
	var table strings.Builder
	writeRow := func(first string, middle []string, last string) {
		fmt.Fprintf(&table, "| %s | %s | %s |\n", first, strings.Join(middle, " | "), last)
	}
	writeRow("case", report.ColumnNames, "server µs/request")
	writeRow("---", append([]string{"---"}, slices.Repeat([]string{"--:"}, len(report.ColumnNames)-1)...), "--:")
	for _, result := range results {
		if result.Report == nil {
			writeRow(result.Name, append([]string{"failed"}, make([]string, len(report.ColumnNames)-1)...), "")
			continue
		}
		rows := result.Report.Summary
		if len(rows) == 2 {
			rows = rows[:1]
		}
		for index, row := range rows {
			cost := ""
			if index == len(rows)-1 && result.Report.ServerMicroseconds > 0 {
				cost = fmt.Sprintf("%.1f", result.Report.ServerMicroseconds)
			}
			writeRow(result.Name, row.FormatCells(), cost)
		}
	}
	return table.String()
}
