package main

import (
	"fmt"
	"slices"
	"time"

	"plenum/test/history"
)

// minWriteGap is the shortest period without an acknowledged PUT that printTimeline shows.
const minWriteGap = time.Second

// printTimeline prints how much the load has written, and when it could not, which shows that the faults have hit it.
func printTimeline(h *history.History) {
	var acknowledgments []time.Duration
	var byteCount int64
	for _, operation := range h.Operations {
		if operation.Kind == history.KindPut && operation.IsSuccess() {
			acknowledgments = append(acknowledgments, operation.End)
			byteCount += operation.Value.Size
		}
	}
	slices.Sort(acknowledgments)
	fmt.Printf("%d operations, with %d acknowledged PUTs of %d MiB\n", len(h.Operations), len(acknowledgments), byteCount>>20)
	for index := 1; index < len(acknowledgments); index++ {
		if gap := acknowledgments[index] - acknowledgments[index-1]; gap >= minWriteGap {
			start := h.StartTime.Add(acknowledgments[index-1])
			fmt.Printf("no PUT was acknowledged for %.1f s from Unix time %.1f\n", gap.Seconds(), float64(start.UnixMilli())/1000)
		}
	}
}
