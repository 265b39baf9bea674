package tilecache

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
)

const tileSize = 16 << 10

func makeKey(number uint64) Key {
	return Key{File: 1 + number/100, Offset: int64(number%100) * tileSize, Length: tileSize}
}

// readTile gets a tile whose content is its number, or reads it into a buffer that it then overwrites.
func readTile(t *testing.T, c *Cache, key Key, number uint64) (isHit bool) {
	expected := bytes.Repeat(binary.BigEndian.AppendUint64(nil, number), int(key.Length/8))
	var buffer []byte
	data := c.Load(key, func() []byte {
		buffer = bytes.Clone(expected)
		return buffer
	})
	assert.True(t, bytes.Equal(expected, data), "content of tile %d", number)
	clear(buffer)
	return buffer == nil
}

func countCachedBytes(c *Cache) (size int64) {
	for index := range c.slots {
		size += int64(len(c.slots[index].data))
	}
	return size
}

func TestScanIsNotCachedAndEvictsNoPopularTile(t *testing.T) {
	c := New(16 << 20)
	for number := range uint64(5000) {
		isHit := readTile(t, c, makeKey(0), 0)
		require.Equal(t, number >= admissionScore, isHit, "read %d of the popular tile", number)
		require.False(t, readTile(t, c, makeKey(number+1), number+1))
	}
	require.EqualValues(t, tileSize, countCachedBytes(c))
}

func TestOtherWriteOrRangeAtTheSameLocationIsNoHit(t *testing.T) {
	rewritten, shorter := makeKey(0), makeKey(0)
	rewritten.Content, shorter.Length = record.MaxVersion, 8
	for _, other := range []Key{rewritten, shorter} {
		c := New(1 << 20)
		for range maxScore {
			readTile(t, c, makeKey(0), 0)
		}
		require.False(t, readTile(t, c, other, 1))
	}
}

func TestSizeStaysWithinCapacityWhilePopularityMoves(t *testing.T) {
	const capacity, size = 1 << 20, 256 << 10
	c := New(capacity)
	for phase := range uint64(5) {
		hitsBefore, _ := c.GetCounts()
		var readers sync.WaitGroup
		for range 4 {
			readers.Go(func() {
				for range 500 {
					number := 1000*phase + rand.Uint64N(6)
					if rand.N(4) == 0 {
						number = rand.Uint64N(1e6)
					}
					key := makeKey(number)
					key.Length = size
					readTile(t, c, key, number)
				}
			})
		}
		readers.Wait()
		hits, _ := c.GetCounts()
		require.Greater(t, hits, hitsBefore+100, "phase %d", phase)
		require.LessOrEqual(t, countCachedBytes(c), int64(capacity))
		require.Equal(t, capacity-countCachedBytes(c), c.freeBytes.Load())
	}
}
