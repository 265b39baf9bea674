package config

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Size is a byte count written with a unit, such as "512MiB".
type Size struct{ Bytes int64 }

// sizePattern excludes what humanize.ParseBytes would misread, such as "1,5GiB".
var sizePattern = regexp.MustCompile(`^[0-9]+(\.[0-9]+)? ?([kKMGT]i?)?B$`)

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	count, err := humanize.ParseBytes(string(text))
	if err != nil || !sizePattern.Match(text) || count > 1<<60 {
		return fmt.Errorf(`expected a size with a unit, such as "512MiB" or "2GB", got %q`, text)
	}
	s.Bytes = int64(count)
	return nil
}

// MarshalText implements encoding.TextMarshaler. It does not round.
func (s Size) MarshalText() ([]byte, error) {
	if s.Bytes%(1<<20) == 0 {
		return []byte(strconv.FormatInt(s.Bytes>>20, 10) + "MiB"), nil
	}
	return []byte(strconv.FormatInt(s.Bytes, 10) + "B"), nil
}

// Duration is a time span written with a unit, such as "30s" or "168h". It is a
// struct so that a bare TOML integer is not taken for nanoseconds.
type Duration struct{ time.Duration }

// daysPattern admits no count that overflows a time.Duration.
var daysPattern = regexp.MustCompile(`^([0-9]{1,5})d$`)

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if match := daysPattern.FindSubmatch(text); match != nil {
		dayCount, err := strconv.Atoi(string(match[1]))
		d.Duration = time.Duration(dayCount) * 24 * time.Hour
		return err
	}
	if d.Duration, err = time.ParseDuration(string(text)); err != nil || d.Duration < 0 {
		return fmt.Errorf(`expected a non-negative duration in ms, s, m, h or d, such as "30s", got %q`, text)
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) {
	return []byte(strings.Replace(d.String(), "h0m0s", "h", 1)), nil
}
