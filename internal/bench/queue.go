package bench

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"plenum/internal/bench/queueing"
	"plenum/internal/bench/report"
)

const (
	maxDiskCount           = 1000
	maxModeledRequestCount = 100_000_000
	// capacitySampleCount gives the mean size of lab tiles a standard error of 0.3%.
	capacitySampleCount = 1_000_000
)

// queueModel computes the GET latency of a run's schedule on disks that each hold every object. A GET reads its body
// from one disk, and a PUT writes its body to every disk. Nothing is cached, and nothing else takes time.
type queueModel struct {
	run       *run
	limit     queueing.Limit
	diskCount int
}

// queueFigures is the output of `plenum bench queue`. Rates count all operations of the mix.
type queueFigures struct {
	MaximumRate float64    `json:"maximum_rate"`
	Rate        float64    `json:"rate"`
	Shared      report.Row `json:"shared"`
	Local       report.Row `json:"local"`
}

func newQueueCommand() *cobra.Command {
	var workload workload
	var model queueModel
	var output outputFlags
	var loadPercent float64
	command := &cobra.Command{
		Use:   "queue",
		Short: "Compute the GET latency of uncached objects on disks that share one FIFO queue, or have one each",
		Long: "A GET reads from one disk, and a PUT writes to all. `plenum bench` sends the same requests at the same\n" +
			"times if it has the same --schedule-seed and workload flags, and the --rate that this command prints.",
		Example:      "  plenum bench queue --mix get --sizes lab --skew 0 --disk-bytes 30000000 --load 75",
		Args:         cobra.NoArgs,
		SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			workload.isAnonymous = true // No request is sent.
			model.run, err = newStandaloneRun(&target{}, workload)
			if err != nil {
				return err
			}
			figures, err := model.computeFigures(loadPercent)
			if err != nil {
				return err
			}
			return output.writeOutput(command.OutOrStdout(), figures.formatText(), figures)
		},
	}
	set := command.Flags()
	addWorkloadFlags(set, &workload)
	addScheduleFlags(set, &workload)
	output.addFlags(set)
	model.limit.AddFlags(set)
	set.IntVar(&model.diskCount, "disks", 7, "number of disks")
	set.Float64Var(&loadPercent, "load", 75, "offered load in percent of the disks' limit")
	return command
}

func (figures *queueFigures) formatText() string {
	formatRow := func(row report.Row) string {
		return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms", row.P50, row.P99, row.P999)
	}
	return fmt.Sprintf("--rate %v of at most %.1f requests/s\none shared queue: %s\nlocal queues:     %s\n",
		figures.Rate, figures.MaximumRate, formatRow(figures.Shared), formatRow(figures.Local))
}

func (model *queueModel) computeFigures(loadPercent float64) (*queueFigures, error) {
	isUnmodeled := func(operation *operation) bool { return operation != getOperation && operation != putOperation }
	workload := &model.run.workload
	switch {
	case model.limit == queueing.Limit{}:
		return nil, errors.New("no limit: set --disk-bytes or --disk-operations")
	case model.diskCount < 1 || model.diskCount > maxDiskCount:
		return nil, fmt.Errorf("--disks %d: expected 1 to %d", model.diskCount, maxDiskCount)
	case !(loadPercent > 0):
		return nil, fmt.Errorf("--load %g: expected more than 0", loadPercent)
	case slices.ContainsFunc(model.run.mix.operations, isUnmodeled):
		return nil, fmt.Errorf("--mix %s: expected only get and put", workload.mix)
	}
	maximumRate := model.computeMaximumRate()
	rate := maximumRate * loadPercent / 100
	if rate*(workload.warmup.Seconds()+workload.duration.Seconds()) > maxModeledRequestCount || rate > maxRate {
		return nil, fmt.Errorf("--load %g is %.0f requests/s: expected at most %d, and %d in --warmup and --duration",
			loadPercent, rate, maxRate, maxModeledRequestCount)
	}
	return &queueFigures{
		MaximumRate: maximumRate, Rate: rate,
		Shared: model.simulateSchedule(rate, func(disks []*queueing.Disk, _ int) *queueing.Disk {
			return queueing.SelectEarliestIdle(disks)
		}),
		Local: model.simulateSchedule(rate, func(disks []*queueing.Disk, requestIndex int) *queueing.Disk {
			return disks[requestIndex%len(disks)]
		}),
	}, nil
}

// selectTransfer makes the same random choices as a worker. A PUT has the size of the new object at putIndex.
func (model *queueModel) selectTransfer(random requestRandom, putIndex uint64) (byteCount int64, isPut bool) {
	run := model.run
	if run.mix.selectOperation(random.Rand) == putOperation {
		return run.newObjects.GetSize(putIndex), true
	}
	return run.model.dataset.GetSize(selectPopularIndex(random.Rand, run.model.keyCount, run.workload.skew)), false
}

// computeMaximumRate returns the requests per second at which every disk is always busy.
func (model *queueModel) computeMaximumRate() float64 {
	random := newRequestRandom()
	random.seedRequest(1, 0)
	var secondsPerDisk float64
	for sampleIndex := range uint64(capacitySampleCount) {
		byteCount, isPut := model.selectTransfer(random, sampleIndex)
		seconds := model.limit.GetServiceTime(byteCount).Seconds()
		if !isPut {
			seconds /= float64(model.diskCount)
		}
		secondsPerDisk += seconds
	}
	return capacitySampleCount / secondsPerDisk
}

// diskSelector returns the disk that serves a GET.
type diskSelector func(disks []*queueing.Disk, requestIndex int) *queueing.Disk

// simulateSchedule returns the figures of the GETs that are scheduled after the warm-up. Its rates are offered rates.
func (model *queueModel) simulateSchedule(rate float64, selectDisk diskSelector) report.Row {
	workload := &model.run.workload
	disks := make([]*queueing.Disk, model.diskCount)
	for index := range disks {
		disks[index] = &queueing.Disk{}
	}
	random := newRequestRandom()
	var samples []*report.Sample
	var putCount uint64
	for requestIndex, scheduled := range workload.generateArrivals(rate) {
		random.seedRequest(workload.scheduleSeed, scheduled)
		byteCount, isPut := model.selectTransfer(random, putCount)
		arrival, serviceTime := scheduled+workload.warmup, model.limit.GetServiceTime(byteCount)
		if isPut {
			putCount++
			for _, disk := range disks {
				disk.SubmitTransfer(arrival, serviceTime)
			}
			continue
		}
		latency := selectDisk(disks, requestIndex).SubmitTransfer(arrival, serviceTime) - arrival
		if scheduled < 0 {
			continue
		}
		second := int(scheduled / time.Second)
		if len(samples) == 0 || samples[len(samples)-1].Second != second {
			samples = append(samples, &report.Sample{Second: second})
		}
		sample := samples[len(samples)-1]
		sample.Count++
		sample.CompletedCount++
		sample.CompletedBytes += byteCount
		sample.Latency.RecordDuration(latency)
	}
	return report.SummarizeSamples(getOperation.name, samples, workload.duration.Seconds())
}
