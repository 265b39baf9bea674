package node

import (
	"io/fs"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/config"
)

func TestMountCheckSkipsOnlyTheBodyDirectoriesThatHang(t *testing.T) {
	for _, expected := range []error{nil, fs.ErrNotExist} {
		synctest.Test(t, func(t *testing.T) {
			settings := &config.Config{Storage: config.Storage{DataDirectory: "/data", BodyDirectories: []string{"/a", "/b", "/c"}}}
			started := time.Now()
			err := checkBodyMounts(settings, slog.New(slog.DiscardHandler), func(path string) *bodyMount {
				if path != "/c" {
					<-t.Context().Done()
				}
				return &bodyMount{err: expected}
			})
			require.Equal(t, expected, err)
			require.Equal(t, bodyMountTimeout, time.Since(started))
		})
	}
}
