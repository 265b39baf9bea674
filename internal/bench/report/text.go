package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// ColumnNames are the headings of Row.FormatCells.
var ColumnNames = []string{"operation", "count", "ok/s", "MB/s", "p50 ms", "p99 ms", "p99.9 ms", "max ms", "worst 1 s p99", "errors"}

// FormatCells returns the row's values in the order of ColumnNames.
func (row Row) FormatCells() []string {
	cells := []string{row.Operation, strconv.FormatInt(row.Count, 10), fmt.Sprintf("%.1f", row.Rate), fmt.Sprintf("%.1f", row.MegabytesPerSecond)}
	for _, milliseconds := range []float64{row.P50, row.P99, row.P999, row.Max, row.WorstSecondP99} {
		cells = append(cells, fmt.Sprintf("%.2f", milliseconds))
	}
	var errorCounts []string
	for _, kind := range slices.Sorted(maps.Keys(row.Errors)) {
		errorCounts = append(errorCounts, fmt.Sprintf("%s: %d", kind, row.Errors[kind]))
	}
	return append(cells, cmp.Or(strings.Join(errorCounts, ", "), "0"))
}

// TextOptions select the optional tables of FormatText.
type TextOptions struct {
	PerEndpoint, Series bool
}

// FormatText returns the report for a terminal.
func (report *Report) FormatText(options TextOptions) string {
	var text strings.Builder
	loop := "closed loop"
	if report.OfferedRate > 0 {
		loop = fmt.Sprintf("open loop at %.0f requests/s", report.OfferedRate)
	}
	fmt.Fprintf(&text, "%s\n%s, %d connections to %d endpoints, seconds %.4g to %.4g\n",
		report.Workload, loop, report.ConnectionCount, len(report.Endpoints), report.FromSecond, report.ToSecond)
	if len(report.ExcludedEndpoints) > 0 {
		fmt.Fprintf(&text, "excluded: %s\n", strings.Join(report.ExcludedEndpoints, ", "))
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	writeCells := func(cells []string) {
		last := len(cells) - 1
		fmt.Fprintf(table, "%s\t  %s\n", strings.Join(cells[:last], "\t"), cells[last])
	}
	writeTable := func(title string, rows []Row) {
		fmt.Fprintf(table, "\n%s", title)
		writeCells(ColumnNames)
		for _, row := range rows {
			writeCells(row.FormatCells())
		}
	}
	writeTable("", report.Summary)
	if options.PerEndpoint {
		for _, endpoint := range slices.Sorted(maps.Keys(report.PerEndpoint)) {
			writeTable(endpoint+"\n", report.PerEndpoint[endpoint])
		}
	}
	if options.Series {
		fmt.Fprintln(table)
		writeCells(append([]string{"second"}, ColumnNames...))
		for _, point := range report.Series {
			for _, row := range point.Rows {
				writeCells(append([]string{strconv.Itoa(point.Second)}, row.FormatCells()...))
			}
		}
	}
	_ = table.Flush() // strings.Builder never fails.
	fmt.Fprintf(&text, "\ngenerator CPU: %.2f cores, %.1f µs user + %.1f µs system per request\n",
		(report.GeneratorUserSeconds+report.GeneratorSystemSeconds)/report.Seconds, report.GeneratorUserMicroseconds, report.GeneratorSystemMicroseconds)
	writeQuantiles := func(title string, delays Histogram) {
		if len(delays.Counts) > 0 {
			fmt.Fprintf(&text, "%s: p50 %.2f ms, p99 %.2f ms, max %.2f ms\n",
				title, delays.GetQuantile(0.5), delays.GetQuantile(0.99), delays.GetQuantile(1))
		}
	}
	writeQuantiles("generator pacer delay", report.PacerDelay)
	writeQuantiles("time to first byte", report.FirstByteDelay)
	writeQuantiles("time to SlowDown", report.RefusalDelay)
	if report.ServerCPUSeconds > 0 {
		fmt.Fprintf(&text, "server CPU: %.2f cores, %.1f µs per request\n", report.ServerCPUSeconds/report.Seconds, report.ServerMicroseconds)
	}
	fmt.Fprintf(&text, "wrong answers: %d\n", report.WrongAnswerCount)
	for _, example := range report.ErrorExamples {
		fmt.Fprintf(&text, "  %s\n", example)
	}
	return text.String()
}
