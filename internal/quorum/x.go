package quorum

import (
	"os"
	"strings"
	"sync/atomic"
	"hash/maphash"

	"github.com/maypok86/otter/v2"
	"plenum/internal/record"
)

var xCache *otter.Cache[record.Version, []byte]
var xSeed = maphash.MakeSeed()
var xSeen [2048]atomic.Uint64

func xAdmit(v record.Version) bool {
	h := maphash.Comparable(xSeed, v)
	s := &xSeen[h%2048]
	if old := s.Load(); old>>2 == h>>2 {
		if old&3 == 1 {
			return true
		}
		s.Store(old + 1)
		return false
	}
	s.Store(h &^ 3)
	return false
}

func init() {
	if strings.Contains(os.Getenv("X"), "C") {
		xCache = otter.Must(&otter.Options[record.Version, []byte]{MaximumWeight: xSize(), Weigher: func(_ record.Version, v []byte) uint32 { return uint32(len(v)) }})
	}
}

func xSize() uint64 {
	if strings.Contains(os.Getenv("X"), "R") {
		return 640 << 20
	}
	return 256 << 20
}
