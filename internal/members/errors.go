package members

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"plenum/internal/cluster"
	"plenum/internal/replica"
)

var (
	// ErrNoQuorum means that too few members completed a request.
	ErrNoQuorum = errors.New("no majority completed the request")
	// ErrAbandoned means that a write stopped because its client had disconnected.
	ErrAbandoned = errors.New("the client has disconnected, or may have done so while the node was stalled; repeat the request")
)

// AbandonedError is ErrAbandoned. It is ErrNoQuorum too, because an earlier version of
// the write may take effect, but does not claim in a log that nodes are missing.
type AbandonedError struct{}

func (AbandonedError) Error() string { return ErrAbandoned.Error() }

// Unwrap returns both identities.
func (AbandonedError) Unwrap() []error { return []error{ErrAbandoned, ErrNoQuorum} }

// ErrHoldersUnavailable makes a read start again, which finds other holders or
// reports the loss of the majority.
var ErrHoldersUnavailable = fmt.Errorf("%w: no node that holds it is available", replica.ErrGone)

// FindCause returns the first of causes that is among failures, or nil.
func FindCause(failures []error, causes ...error) error {
	for _, cause := range causes {
		if slices.ContainsFunc(failures, func(err error) bool { return errors.Is(err, cause) }) {
			return cause
		}
	}
	return nil
}

// DescribeFailure wraps cause, or ErrNoQuorum if that is nil.
func (c *Client) DescribeFailure(cause error, succeeded cluster.Set) error {
	configuration := c.GetConfiguration()
	voters := configuration.OldVoters
	if voters.HasMajority(succeeded) {
		voters = configuration.NewVoters
	}
	return fmt.Errorf("%w: %d of %d nodes succeeded and %d are required",
		cmp.Or(cause, ErrNoQuorum), (succeeded & voters).Count(), voters.Count(), voters.Count()/2+1)
}
