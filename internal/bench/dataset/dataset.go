// Package dataset computes the keys, sizes and bodies of a benchmark data set from an index, so that a writer and
// a verifier agree on billions of objects without storing anything per object.
package dataset

import (
	"bytes"
	"fmt"
	"regexp"

	"github.com/zeebo/xxh3"
)

const (
	// MaxKeyCount is the number of distinct keys that the key layout can express.
	MaxKeyCount = 1_000_000_000_000
	// RowKeyCount is the number of consecutive indexes whose keys differ only in the last path segment.
	RowKeyCount = 100
	// PlaneKeyCount is the number of consecutive indexes whose keys differ only in the last two path segments.
	PlaneKeyCount = 100 * RowKeyCount

	// keyTemplate is image/level/t/c/z/y/x. Each '#' is one decimal digit of the index, most significant first.
	keyTemplate = "image-######.ome.zarr/0/0/#/#/##/##"
)

// prefixPattern admits only characters that need no escaping in a URL path or in XML.
var prefixPattern = regexp.MustCompile(`^([A-Za-z0-9_-][A-Za-z0-9._-]*/)+$`)

// Dataset maps an index in [0, MaxKeyCount) to an OME-Zarr-like key and a body. Keys sort in index order. An
// object's size is the same in every generation. Generation 0 is the initial content and carries no metadata; a
// writer of any other generation stores its decimal number in GenerationHeader. A Dataset is immutable.
type Dataset struct {
	prefix string
	seed   uint64
	sizes  Sizes
}

// GenerationHeader is the user metadata header that names the generation of an overwritten object.
const GenerationHeader = "x-amz-meta-generation"

// New returns the data set whose keys start with prefix, which must end with a slash.
func New(prefix string, seed uint64, sizes Sizes) (*Dataset, error) {
	if len(prefix) > 512 || !prefixPattern.MatchString(prefix) {
		return nil, fmt.Errorf("prefix %q: expected at most 512 bytes of segments of letters, digits, '.', '_' and '-', each followed by '/'", prefix)
	}
	return &Dataset{prefix: prefix, seed: xxh3.HashStringSeed(prefix, seed), sizes: sizes}, nil
}

// AddRunPrefix returns a data set with the same bodies, whose key prefix ends with a segment that names runID.
func (dataset *Dataset) AddRunPrefix(runID uint64) *Dataset {
	return &Dataset{prefix: fmt.Sprintf("%srun-%016x/", dataset.prefix, runID), seed: dataset.seed, sizes: dataset.sizes}
}

// GetKeyPrefix returns the longest prefix that all keys share.
func (dataset *Dataset) GetKeyPrefix() string { return dataset.prefix + "image-" }

// AppendKey appends the key of index to destination.
func (dataset *Dataset) AppendKey(destination []byte, index uint64) []byte {
	destination = append(append(destination, dataset.prefix...), keyTemplate...)
	suffix := destination[len(destination)-len(keyTemplate):]
	for position := len(suffix) - 1; position >= 0; position-- {
		if suffix[position] == '#' {
			suffix[position] = '0' + byte(index%10)
			index /= 10
		}
	}
	return destination
}

// GetKey returns the key of index.
func (dataset *Dataset) GetKey(index uint64) string { return string(dataset.AppendKey(nil, index)) }

// ParseKey is the inverse of AppendKey. It reports false for a key outside the data set.
func (dataset *Dataset) ParseKey(key []byte) (index uint64, ok bool) {
	suffix, ok := bytes.CutPrefix(key, []byte(dataset.prefix))
	if !ok || len(suffix) != len(keyTemplate) {
		return 0, false
	}
	for position, character := range suffix {
		switch {
		case keyTemplate[position] == '#' && '0' <= character && character <= '9':
			index = index*10 + uint64(character-'0')
		case keyTemplate[position] == '#' || keyTemplate[position] != character:
			return 0, false
		}
	}
	return index, true
}

// GetBody returns the body of index in the given generation.
func (dataset *Dataset) GetBody(index, generation uint64) Body {
	objectHash := mixBits(dataset.seed ^ mixBits(index))
	return Body{
		Size: dataset.sizes.selectSize(objectHash), ID: mixBits(objectHash ^ mixBits(generation)),
		IsSparse: dataset.sizes.isSparse,
	}
}

// GetSize returns the body size of index in bytes.
func (dataset *Dataset) GetSize(index uint64) int64 { return dataset.GetBody(index, 0).Size }

// mixBits is the SplitMix64 output function, a bijection.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
