// Package knob switches the variants of an experiment.
package knob

import (
	"os"
	"strconv"
)

// Get returns the environment variable PLENUM_KNOB_name, or defaultValue.
func Get(name string, defaultValue int) int {
	if value, err := strconv.Atoi(os.Getenv("PLENUM_KNOB_" + name)); err == nil {
		return value
	}
	return defaultValue
}
