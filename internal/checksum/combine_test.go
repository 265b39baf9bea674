package checksum

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestCombineEqualsTheCRCOfTheConcatenation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		algorithm := rapid.SampledFrom([]Algorithm{CRC32, CRC32C, CRC64NVME}).Draw(t, "algorithm")
		whole := algorithm.NewHash()
		var combined []byte
		for range rapid.IntRange(1, 4).Draw(t, "part count") {
			part := rapid.SliceOf(rapid.Byte()).Draw(t, "part")
			part = append(part, make([]byte, rapid.IntRange(0, 1<<20).Draw(t, "padding"))...)
			partHash := algorithm.NewHash()
			partHash.Write(part)
			whole.Write(part)
			combined = algorithm.Combine(combined, partHash.Sum(nil), int64(len(part)))
		}
		require.Equal(t, whole.Sum(nil), combined)
	})
}

func TestPropertiesMatchTheHash(t *testing.T) {
	for _, algorithm := range All {
		require.Equal(t, algorithm.NewHash().Size(), algorithm.GetSize())
		require.Equal(t, algorithm != SHA1 && algorithm != SHA256, algorithm.IsCRC())
		require.Equal(t, algorithm, Parse(algorithm.String()))
	}
}
