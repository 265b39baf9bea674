package report

import (
	"fmt"
	"html"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Event is a labeled marker on a plot's time axis.
type Event struct {
	Time  time.Time
	Label string
}

// ParseEvents parses lines of the form "UNIX_SECONDS LABEL", where the seconds may have a fraction.
func ParseEvents(text string) ([]Event, error) {
	var events []Event
	for line := range strings.Lines(text) {
		timestamp, label, _ := strings.Cut(strings.TrimSpace(line), " ")
		if timestamp == "" {
			continue
		}
		seconds, err := strconv.ParseFloat(timestamp, 64)
		if err != nil || label == "" {
			return nil, fmt.Errorf("event %q: expected UNIX_SECONDS LABEL", line)
		}
		events = append(events, Event{time.UnixMilli(int64(seconds * 1000)), label})
	}
	return events, nil
}

const (
	plotWidth, plotHeight = 1000, 580
	plotLeft, plotRight   = 70.0, 850.0
	latencyTop, rateTop   = 80.0, 380.0
	latencyHeight         = 260.0
	rateHeight            = 150.0
	errorColor            = "#d62728"
)

var lineColors = []string{"#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#555555"}

// plot draws a report's series. Its methods append SVG elements.
type plot struct {
	strings.Builder
	report *Report
}

// FormatSVG plots each second's p99 of the given operations above the rates of successes and errors.
func (report *Report) FormatSVG(title string, operations []string, events []Event) (string, error) {
	for _, operation := range operations {
		if !slices.ContainsFunc(report.Summary, func(row Row) bool { return row.Operation == operation }) {
			return "", fmt.Errorf("operation %q does not occur in the selected samples", operation)
		}
	}
	plot := &plot{report: report}
	fmt.Fprintf(plot, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n", plotWidth, plotHeight)
	plot.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	plot.drawText(plotLeft, 20, `font-size="15" font-weight="bold"`, title)
	plot.drawLatencyPanel(operations)
	plot.drawRatePanel()
	step := math.Max(1, getTickStep(report.ToSecond-report.FromSecond, 12))
	for second := math.Ceil(report.FromSecond/step) * step; second <= report.ToSecond; second += step {
		plot.drawText(plot.getX(second), rateTop+rateHeight+20, `text-anchor="middle"`, fmt.Sprintf("%.0f s", second))
	}
	for index, event := range events {
		if second := event.Time.Sub(report.Start).Seconds(); report.FromSecond <= second && second <= report.ToSecond {
			x, y := plot.getX(second), latencyTop-38+14*float64(index%3)
			fmt.Fprintf(plot, `<path d="M%.1f %.1fV%.1f" stroke="#888" stroke-dasharray="4 3"/>`+"\n", x, y-10, rateTop+rateHeight)
			plot.drawText(x+4, y, `fill="#444"`, event.Label)
		}
	}
	plot.WriteString("</svg>\n")
	return plot.String(), nil
}

func (plot *plot) drawLatencyPanel(operations []string) {
	const lowestExponent = -1.0
	highestExponent := 1.0
	for _, row := range plot.report.Summary {
		if slices.Contains(operations, row.Operation) {
			highestExponent = max(highestExponent, math.Ceil(math.Log10(row.WorstSecondP99)))
		}
	}
	getY := func(milliseconds float64) float64 {
		return latencyTop + latencyHeight*(highestExponent-max(lowestExponent, math.Log10(milliseconds)))/(highestExponent-lowestExponent)
	}
	for exponent := lowestExponent; exponent <= highestExponent; exponent++ {
		plot.drawGridLine(getY(math.Pow(10, exponent)), fmt.Sprintf("%g ms", math.Pow(10, exponent)))
	}
	for index, operation := range operations {
		color := lineColors[index%len(lineColors)]
		plot.drawSeries(operation, color, func(row Row) (float64, bool) { return getY(row.P99), row.P99 > 0 })
		plot.drawText(plotRight+12, latencyTop+12+18*float64(index), `fill="`+color+`"`, operation+" p99")
	}
}

func (plot *plot) drawRatePanel() {
	highest := 1.0
	for _, point := range plot.report.Series {
		total := point.Rows[len(point.Rows)-1]
		highest = max(highest, total.Rate, float64(sumCounts(total.Errors)))
	}
	step := getTickStep(highest, 4)
	highest = math.Ceil(highest/step) * step
	getY := func(rate float64) float64 { return rateTop + rateHeight*(1-rate/highest) }
	for rate := 0.0; rate <= highest; rate += step {
		plot.drawGridLine(getY(rate), strconv.FormatFloat(rate, 'f', -1, 64))
	}
	plot.drawSeries(TotalOperation, lineColors[0], func(row Row) (float64, bool) { return getY(row.Rate), true })
	plot.drawText(plotRight+12, rateTop+12, `fill="`+lineColors[0]+`"`, "successes/s")
	plot.drawSeries(TotalOperation, errorColor, func(row Row) (float64, bool) { return getY(float64(sumCounts(row.Errors))), true })
	plot.drawText(plotRight+12, rateTop+30, `fill="`+errorColor+`"`, fmt.Sprintf("errors/s (%d in all)", sumCounts(plot.report.GetTotal().Errors)))
}

// drawSeries draws one line, with a gap for every second without a value.
func (plot *plot) drawSeries(operation, color string, getY func(Row) (y float64, hasValue bool)) {
	fmt.Fprintf(plot, `<path fill="none" stroke="%s" stroke-width="1.5" d="`, color)
	nextSecond := -1
	for _, point := range plot.report.Series {
		for _, row := range point.Rows {
			if y, hasValue := getY(row); hasValue && row.Operation == operation {
				command := 'M'
				if point.Second == nextSecond {
					command = 'L'
				}
				fmt.Fprintf(plot, "%c%.1f %.1f", command, plot.getX(float64(point.Second)+0.5), y)
				nextSecond = point.Second + 1
			}
		}
	}
	plot.WriteString("\"/>\n")
}

func (plot *plot) drawGridLine(y float64, label string) {
	fmt.Fprintf(plot, `<path d="M%g %.1fH%g" stroke="#ddd"/>`+"\n", plotLeft, y, plotRight)
	plot.drawText(plotLeft-6, y+4, `text-anchor="end"`, label)
}

func (plot *plot) drawText(x, y float64, attributes, text string) {
	fmt.Fprintf(plot, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, attributes, html.EscapeString(text))
}

func (plot *plot) getX(second float64) float64 {
	return plotLeft + (plotRight-plotLeft)*(second-plot.report.FromSecond)/(plot.report.ToSecond-plot.report.FromSecond)
}

// getTickStep returns the smallest step of 1, 2 or 5 times a power of ten that covers span in maxTickCount steps.
func getTickStep(span, maxTickCount float64) float64 {
	magnitude := math.Pow(10, math.Floor(math.Log10(span/maxTickCount)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*magnitude*maxTickCount >= span {
			return factor * magnitude
		}
	}
	return 10 * magnitude
}
