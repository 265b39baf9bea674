package replica

import (
	"slices"
	"testing"

	"plenum/internal/record"
	"plenum/internal/wire"

	"github.com/stretchr/testify/require"
)

// replyWith returns a client whose member answers every request with reply.
func replyWith(reply wire.Message) Replica {
	return NewClient(transportFunc(func(Lane, []byte) ([]byte, error) {
		return slices.Concat(wire.Version(ProtocolVersion).EncodeBuffers([]byte{0}, reply)...), nil
	}))
}

func TestReplyThatDoesNotMatchItsRequestIsAnError(t *testing.T) {
	requireMismatch := func(_ any, err error) {
		t.Helper()
		require.ErrorIs(t, err, errMismatchedReply)
	}
	ctx, keys := t.Context(), make([]record.KeyVersion, 1)
	requireMismatch(replyWith(&QueryReply{}).Propose(ctx, &QueryRequest{Keys: keys, Proposals: make([]KeyProposal, 1)}))
	requireMismatch(replyWith(&QueryReply{Differences: []Difference{{Index: 1}}}).Query(ctx, &QueryRequest{Keys: keys}))
	requireMismatch(replyWith(&ApplyReply{}).Apply(ctx, &ApplyRequest{Items: make([]Item, 1)}))
	requireMismatch(replyWith(&ListReply{Truncated: true}).List(ctx, &ListRequest{}))
	requireMismatch(replyWith(&ListReply{Omitted: true}).List(ctx, &ListRequest{}))
	requireMismatch(replyWith(&DataReply{Data: []byte{1}}).ReadBody(ctx, &ReadBodyRequest{Length: 2}))
	requireMismatch(replyWith(&DataReply{}).ReadBlob(ctx, &ReadBlobRequest{Length: 2}))
	requireMismatch(replyWith(&EstimateReply{}).EstimateReads(ctx, &EstimateRequest{Reads: make([]ReadBodyRequest, 1)}))
	requireMismatch(replyWith(&FetchReply{}).Fetch(ctx, &FetchRequest{Keys: []string{"o"}}))
	requireMismatch(replyWith(&ConfirmReply{Refused: []int{1}}).Confirm(ctx, &ConfirmRequest{Tombstones: keys}))
}
