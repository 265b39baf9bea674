package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/xfail"
)

func TestOverloadedReadEndsAfterOneSecond(t *testing.T) {
	reads := workload{class: ClassRead, cost: 2 * time.Millisecond}
	simulateNode(t, func(n *simulatedNode) { n.startOpenLoop(&reads, reads.cost/2) })
	require.Positive(t, reads.refusedCount)
	xfail.ExpectFailure(t, `is not less than "1.1s"`, func(t require.TestingT) { require.Less(t, reads.maxDuration, 1100*time.Millisecond) })
}
