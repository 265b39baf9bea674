package dataset

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// MaxSize is the largest body size in bytes that ParseSize accepts.
const MaxSize = 1 << 40

const (
	labMinimum = 16_000
	labMaximum = 8_000_000
	// labShape is the exponent for which a Pareto distribution bounded by the two sizes above has a mean of 333 KB.
	labShape = 0.5257
)

// Sizes is a distribution of body sizes.
type Sizes struct {
	minimum, maximum   int64
	isPareto, isSparse bool
}

// NewFixedSizes returns the distribution in which every body has size bytes.
func NewFixedSizes(size int64) Sizes { return Sizes{minimum: size, maximum: size} }

// ParseSizes parses a fixed size ("4KiB"), a uniform range ("1KiB-16KiB") or "lab": 16 KB to 8 MB, mean 333 KB.
// "lab-sparse" has the sizes of "lab", and bodies that are mostly zeros.
func ParseSizes(text string) (Sizes, error) {
	if text == "lab" || text == "lab-sparse" {
		return Sizes{minimum: labMinimum, maximum: labMaximum, isPareto: true, isSparse: text != "lab"}, nil
	}
	minimumText, maximumText, isRange := strings.Cut(text, "-")
	if !isRange {
		maximumText = minimumText
	}
	minimum, err := ParseSize(minimumText)
	if err != nil {
		return Sizes{}, err
	}
	maximum, err := ParseSize(maximumText)
	if err != nil {
		return Sizes{}, err
	}
	if minimum > maximum {
		return Sizes{}, fmt.Errorf("size range %q: minimum exceeds maximum", text)
	}
	return Sizes{minimum: minimum, maximum: maximum}, nil
}

// ParseSize parses a positive byte count with an optional unit, such as "16", "333KB" or "4KiB".
func ParseSize(text string) (int64, error) {
	size, err := humanize.ParseBytes(text)
	if err != nil || size == 0 || size > MaxSize {
		return 0, fmt.Errorf("size %q: expected 1 byte to 1TiB, with an optional unit such as KB or MiB", text)
	}
	return int64(size), nil
}

// labQuantiles holds the inverse distribution function at equal steps. Interpolating it in integers makes sizes
// identical on every architecture, and cheaper than math.Pow.
var labQuantiles = func() (quantiles [1025]int64) {
	tail := math.Pow(float64(labMinimum)/labMaximum, labShape)
	for step := range quantiles {
		fraction := float64(step) / float64(len(quantiles)-1)
		quantiles[step] = int64(math.Round(labMinimum * math.Pow(1-fraction*(1-tail), -1/labShape)))
	}
	return quantiles
}()

func (sizes Sizes) selectSize(hash uint64) int64 {
	minimum, maximum := sizes.minimum, sizes.maximum
	if sizes.isPareto {
		step := hash >> 54
		minimum, maximum = labQuantiles[step], labQuantiles[step+1]
	}
	return minimum + int64(hash%uint64(maximum-minimum+1))
}
