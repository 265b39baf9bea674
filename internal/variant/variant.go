// Package variant turns tuning mechanisms off while a node runs, for alternating measurements on one data set.
package variant

import (
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// Each flag is set while its name is a word of the file PLENUM_VARIANT_FILE.
var NoQueryPeriod, NoWritePeriod, NoExtraPacing, NoSlots, NoEntryCache, NoSlowStart, NoTurns, NoTieRotation atomic.Bool

func init() {
	path := os.Getenv("PLENUM_VARIANT_FILE")
	if path == "" {
		return
	}
	flags := map[string]*atomic.Bool{
		"no-query-period": &NoQueryPeriod, "no-write-period": &NoWritePeriod, "no-extra-pacing": &NoExtraPacing,
		"no-slots": &NoSlots, "no-entry-cache": &NoEntryCache, "no-slow-start": &NoSlowStart,
		"no-turns": &NoTurns, "no-tie-rotation": &NoTieRotation,
	}
	go func() {
		for range time.Tick(200 * time.Millisecond) {
			content, _ := os.ReadFile(path)
			for name, flag := range flags {
				flag.Store(slices.Contains(strings.Fields(string(content)), name))
			}
		}
	}()
}

// IsActive means that the process takes part in such a measurement.
var IsActive = os.Getenv("PLENUM_VARIANT_FILE") != ""
