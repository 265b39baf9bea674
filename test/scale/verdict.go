package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// maxLatencyRatio bounds the GET p99 beside background work, relative to that of the healthy cluster.
const maxLatencyRatio = 1.25

// verdict is the row of one case. A missed limit is reported, and a wrong answer also fails the run.
type verdict struct {
	name              string
	figures           []string
	isMissed, isWrong bool
}

func (v *verdict) addFigure(format string, arguments ...any) {
	v.figures = append(v.figures, fmt.Sprintf(format, arguments...))
}

// addLimit reports value, which misses the target unless it is at most limit. NaN misses it too.
func (v *verdict) addLimit(name string, value, limit float64) {
	relation := "<="
	if !(value <= limit) {
		relation, v.isMissed = "ABOVE", true
	}
	v.addFigure("%s %.2f %s %.2f", name, value, relation, limit)
}

// addMiss reports the reason for a missed target, unless it is empty.
func (v *verdict) addMiss(reason string) {
	if reason != "" {
		v.isMissed = true
		v.addFigure("MISSED: %s", reason)
	}
}

// addWrongAnswers reports the descriptions that are not empty.
func (v *verdict) addWrongAnswers(descriptions ...string) {
	for _, description := range descriptions {
		if description != "" {
			v.isWrong = true
			v.addFigure("WRONG: %s", description)
		}
	}
}

// addFailures requires that no answer was wrong, and that no request to a live node failed.
func (v *verdict) addFailures(load *measurement) {
	v.addWrongAnswers(load.WrongAnswers...)
	for _, kind := range slices.Sorted(maps.Keys(load.Failures)) {
		v.addMiss(fmt.Sprintf("%d x %s", load.Failures[kind], kind))
	}
}

// addLoad is addFailures, and also requires that no background job stalled.
func (v *verdict) addLoad(load *measurement) {
	v.addFigure("%d requests, pacer p99 %.1f ms", load.RequestCount, load.PacerMilliseconds)
	v.addFailures(load)
	for _, member := range slices.Sorted(maps.Keys(load.Samples)) {
		if job := findStalledJob(load.Samples[member], load.maxCollectionWait); job != "" {
			v.addMiss(fmt.Sprintf("%s stalled on member %d", job, member))
		}
	}
}

// addLatencyRatio compares the GET p99 through one member, or with -1 through all.
func (v *verdict) addLatencyRatio(member int, load, healthy *measurement) {
	actual, baseline := load.getQuantile(member, 0.99), healthy.getQuantile(member, 0.99)
	name := "GET p99"
	if member >= 0 {
		name = fmt.Sprintf("GET p99 of member %d", member)
	}
	v.addLimit(fmt.Sprintf("%s %.1f ms / healthy %.1f ms =", name, actual, baseline), actual/baseline, maxLatencyRatio)
}

func (v *verdict) String() string {
	result := "met"
	if v.isWrong {
		result = "WRONG"
	} else if v.isMissed {
		result = "missed"
	}
	return fmt.Sprintf("| %s | %s | %s |", v.name, result, strings.Join(v.figures, "; "))
}

func (m *machine) printVerdict(v *verdict) {
	if v.isWrong {
		m.wrongCount++
	}
	fmt.Println(v)
}

// describeError returns the text of err, or "" for nil.
func describeError(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
