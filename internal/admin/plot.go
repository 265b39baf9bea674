package admin

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// plot is a line chart whose paths span the square from (0, 0) to (1000, 1000).
type plot struct {
	Title string
	// Ticks label the top, the middle and the bottom of the value axis.
	Ticks [3]string
	// Span is the length of the time axis, which ends now.
	Span   string
	Series []plotSeries
}

// plotSeries is one line. Class selects its color, and Path is an SVG path.
type plotSeries struct{ Label, Class, Path, Latest string }

// seriesSource computes a line's value from a sample. NaN leaves a gap.
type seriesSource struct {
	label, class string
	getValue     func(*trafficSample) float64
}

func buildPlots(samples []trafficSample) []plot {
	var rates []seriesSource
	for index, group := range operationGroups {
		rates = append(rates, seriesSource{group.label, group.class, func(s *trafficSample) float64 { return s.Requests[index] / s.seconds }})
	}
	rates = append(rates, seriesSource{"Server errors", "error", func(s *trafficSample) float64 {
		return cmp.Or(s.ServerErrors/s.seconds, math.NaN()) // No errors, no red line.
	}})
	return []plot{
		buildPlot("Requests per second", samples, "#,###.", rates...),
		buildPlot("Latency in milliseconds", samples, "#,###.##",
			seriesSource{"GET p99", "get", func(s *trafficSample) float64 { return 1e3 * s.Gets.getQuantile(.99) }},
			seriesSource{"GET p50", "median", func(s *trafficSample) float64 { return 1e3 * s.Gets.getQuantile(.5) }},
			seriesSource{"PUT p99", "put", func(s *trafficSample) float64 { return 1e3 * s.Puts.getQuantile(.99) }}),
		buildPlot("MiB per second", samples, "#,###.##",
			seriesSource{"Sent", "get", func(s *trafficSample) float64 { return s.rates.SentBytes / (1 << 20) }},
			seriesSource{"Received", "put", func(s *trafficSample) float64 { return s.rates.ReceivedBytes / (1 << 20) }}),
	}
}

func buildPlot(title string, samples []trafficSample, numberFormat string, sources ...seriesSource) plot {
	values := make([][]float64, len(sources))
	highest := 2.0
	for line, source := range sources {
		for index := range samples {
			value := source.getValue(&samples[index])
			values[line] = append(values[line], value)
			if value > highest {
				highest = value
			}
		}
	}
	top, span := roundAxisUp(highest), time.Minute
	if len(samples) > 0 {
		span = min(samples[len(samples)-1].time.Sub(samples[0].time).Truncate(time.Minute)+time.Minute, plotWindow)
	}
	result := plot{Title: title, Span: formatDuration(span), Ticks: [3]string{humanize.Commaf(top), humanize.Commaf(top / 2), "0"}}
	for line, source := range sources {
		var path strings.Builder
		latest := ""
		for index, value := range values[line] {
			if math.IsNaN(value) {
				latest = ""
				continue
			}
			x := 1000 * (1 - samples[len(samples)-1].time.Sub(samples[index].time).Seconds()/span.Seconds())
			y := 1000 * (1 - value/top)
			if latest == "" {
				fmt.Fprintf(&path, "M%.0f %.0f", x, y)
			}
			fmt.Fprintf(&path, "L%.0f %.0f", x, y)
			latest = humanize.FormatFloat(numberFormat, value)
		}
		result.Series = append(result.Series, plotSeries{Label: source.label, Class: source.class, Path: path.String(), Latest: latest})
	}
	return result
}

// roundAxisUp returns a round number, at least value, whose half is round too.
func roundAxisUp(value float64) float64 {
	magnitude := math.Pow(10, math.Floor(math.Log10(value)))
	factors := []float64{1, 2, 4, 6, 8, 10}
	index, _ := slices.BinarySearch(factors[:len(factors)-1], value/magnitude)
	return factors[index] * magnitude
}
