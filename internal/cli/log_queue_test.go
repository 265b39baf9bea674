package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBlockedLogOutputBlocksNoCallerAndCountsDroppedLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		queue := startLogQueue(output)
		for range 1 + maxQueuedLogLines + 5 {
			fmt.Fprintln(queue, "message")
			synctest.Wait()
		}
		go func() {
			queue.flushAndStop()
			output.Close()
		}()
		written, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, 1+maxQueuedLogLines, strings.Count(string(written), "message\n"))
		require.Contains(t, string(written), `"dropped_count":5}`)
	})
}
