package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/recycle"
	"plenum/internal/wire"
)

type transportFunc func(lane Lane, request []byte) ([]byte, error)

func (f transportFunc) RoundTrip(_ context.Context, lane Lane, request [][]byte) ([]byte, error) {
	return f(lane, slices.Concat(request...))
}

// recorder keeps the last request, and returns err or a random reply.
type recorder struct {
	random         *rand.Rand
	err            error
	request, reply any
	lane           Lane
	encodedRequest []byte
}

func newRecorder() (*recorder, Replica) {
	r := &recorder{random: rand.New(rand.NewPCG(1, 2))}
	return r, NewClient(transportFunc(func(lane Lane, request []byte) ([]byte, error) {
		r.lane, r.encodedRequest = lane, request
		return slices.Concat(Serve(context.Background(), r, request)...), nil
	}))
}

func recordCall[R any](r *recorder, request any) (*R, error) {
	reply := new(R)
	fillRandomly(r.random, reflect.ValueOf(reply).Elem())
	r.request, r.reply = request, reply
	return reply, r.err
}

// fillRandomly reaches every field, so a field that Code omits fails a round trip.
func fillRandomly(random *rand.Rand, value reflect.Value) {
	if forks, isForks := value.Addr().Interface().(*Forks); isForks {
		for range random.IntN(3) {
			var fork Fork
			fillRandomly(random, reflect.ValueOf(&fork).Elem())
			fork.Member = random.IntN(record.MaxMembers)
			*forks = forks.With(fork)
		}
		return
	}
	if membership, isMembership := value.Addr().Interface().(*Membership); isMembership {
		defer func() {
			membership.Members = 1<<record.MaxMembers - 1
			membership.OldVoters, membership.NewVoters = membership.OldVoters>>1|1, membership.NewVoters>>1|1
			membership.Leaving >>= 1
		}()
	}
	switch value.Kind() {
	case reflect.Bool:
		value.SetBool(random.IntN(2) == 0)
	case reflect.Int, reflect.Int64:
		value.SetInt(random.Int64()>>random.IntN(64) - 1)
	case reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		value.SetUint(random.Uint64() >> random.IntN(65))
	case reflect.String:
		value.SetString(fmt.Sprint(random.Uint64())[:random.IntN(4)])
	case reflect.Pointer:
		// Item.Buffer describes the sender's memory, and is not coded.
		if value.Type() != reflect.TypeFor[*recycle.Shared]() && random.IntN(2) == 0 {
			value.Set(reflect.New(value.Type().Elem()))
			fillRandomly(random, value.Elem())
		}
	case reflect.Slice:
		if count := random.IntN(3); count > 0 {
			value.Set(reflect.MakeSlice(value.Type(), count, count))
		}
		fallthrough
	case reflect.Array:
		for index := range value.Len() {
			fillRandomly(random, value.Index(index))
		}
	default:
		for _, field := range value.Fields() {
			// These are not coded either.
			if field.Type() != reflect.TypeFor[ContentBuffers]() && field.Type() != reflect.TypeFor[sharedEncoding]() {
				fillRandomly(random, field)
			}
		}
	}
}

// callMethod calls the method of client with a random request.
func callMethod(client Replica, method reflect.Method, random *rand.Rand) (request, reply any, err error) {
	argument := reflect.New(method.Type.In(1).Elem())
	fillRandomly(random, argument.Elem())
	results := reflect.ValueOf(client).MethodByName(method.Name).Call([]reflect.Value{reflect.ValueOf(context.Background()), argument})
	err, _ = results[1].Interface().(error)
	return argument.Interface(), results[0].Interface(), ignoreMismatch(err)
}

// ignoreMismatch accepts a random reply, which decodes but need not answer its request.
func ignoreMismatch(err error) error {
	if errors.Is(err, errMismatchedReply) {
		return nil
	}
	return err
}

var allMethods = slices.Collect(reflect.TypeFor[Replica]().Methods())

func TestEveryMethodPreservesRequestAndReply(t *testing.T) {
	target, client := newRecorder()
	for _, method := range allMethods {
		for range 200 {
			request, reply, err := callMethod(client, method, target.random)
			require.NoError(t, err, method.Name)
			require.Equal(t, request, target.request, method.Name)
			require.Equal(t, target.reply, reply, method.Name)
			require.Equal(t, method.Name == "Query" || method.Name == "EstimateReads", IsQuery(target.encodedRequest))
		}
	}
}

func TestEncodeOnceSharesOneBufferButNotWithCopies(t *testing.T) {
	request := &ApplyRequest{Items: []Item{{Body: make([]byte, 1000)}, {Body: make([]byte, 2000)}}}
	encode := func(request *ApplyRequest) [][]byte { return wire.Version(ProtocolVersion).EncodeBuffers(nil, request) }
	expected := slices.Concat(encode(request)...)
	request.EncodeOnce()
	first, second := encode(request), encode(request)
	require.Equal(t, expected, slices.Concat(first...))
	require.Equal(t, expected, first[1])
	require.Same(t, &first[1][0], &second[1][0])

	changed := *request
	changed.Items = changed.Items[:1]
	require.Equal(t, encode(&ApplyRequest{Items: changed.Items}), encode(&changed))
}

func TestOnlyQueriesAndStatusUseQueryLane(t *testing.T) {
	target, client := newRecorder()
	for _, method := range allMethods {
		request, _, err := callMethod(client, method, target.random)
		require.NoError(t, err)
		query, _ := request.(*QueryRequest)
		isQuery := method.Name == "Query" && !query.Background || method.Name == "EstimateReads"
		require.Equal(t, isQuery || method.Name == "GetStatus", target.lane == LaneQuery, method.Name)
	}
}

func TestBackgroundRequestsUseRepairLane(t *testing.T) {
	target, client := newRecorder()
	var lanes []Lane
	for _, background := range []bool{false, true} {
		_, err := client.Apply(t.Context(), &ApplyRequest{Background: background})
		require.NoError(t, ignoreMismatch(err))
		lanes = append(lanes, target.lane)
		_, err = client.Fetch(t.Context(), &FetchRequest{Background: background})
		require.NoError(t, ignoreMismatch(err))
		lanes = append(lanes, target.lane)
		_, err = client.Query(t.Context(), &QueryRequest{Background: background})
		require.NoError(t, ignoreMismatch(err))
		lanes = append(lanes, target.lane)
	}
	require.Equal(t, []Lane{LaneWrite, LaneRead, LaneQuery, LaneRepair, LaneRepair, LaneRepair}, lanes)
}

func TestErrorsKeepTextAndIdentity(t *testing.T) {
	sentinels := []error{
		ErrUnreachable, ErrOverloaded, ErrNotVoting, ErrFenced, ErrGuardFailed,
		ErrGone, ErrDamaged, ErrDiskFull, ErrFailed, ErrTooLarge,
	}
	target, client := newRecorder()
	for _, cause := range append(sentinels, errors.New("other cause")) {
		target.err = fmt.Errorf("operation: %w", cause)
		reply, err := client.Query(t.Context(), &QueryRequest{})
		require.Nil(t, reply)
		require.EqualError(t, err, target.err.Error())
		for _, sentinel := range sentinels {
			require.Equal(t, errors.Is(cause, sentinel), errors.Is(err, sentinel), "%v as %v", cause, sentinel)
		}
	}
}

func TestMalformedRequestNeverReachesTarget(t *testing.T) {
	for _, request := range [][]byte{
		nil, {200, ProtocolVersion}, {methodQuery}, {methodQuery, ProtocolVersion}, {methodQuery, ProtocolVersion, 5},
		append(wire.Append([]byte{methodGetStatus, ProtocolVersion}, &StatusRequest{}), 0),
	} {
		target, _ := newRecorder()
		reply := slices.Concat(Serve(t.Context(), target, request)...)
		require.NotZero(t, reply[0])
		require.Contains(t, string(reply), wire.ErrMalformed.Error())
		require.Nil(t, target.request)
	}
}

func TestMalformedReplyIsAnError(t *testing.T) {
	for _, reply := range [][]byte{nil, {0}, {0, 1, 2}, {byte(len(remoteErrors) + 1)}} {
		client := NewClient(transportFunc(func(Lane, []byte) ([]byte, error) { return reply, nil }))
		_, err := client.Query(t.Context(), &QueryRequest{})
		require.ErrorIs(t, err, wire.ErrMalformed)
	}
}

func TestCommonPrefixEndsAtFirstDelimiterAfterPrefix(t *testing.T) {
	request := &ListRequest{Prefix: "oa/", Delimiter: "/"}
	require.Equal(t, "oa/b/", request.GetCommonPrefix("oa/b/c/d"))
	require.Empty(t, request.GetCommonPrefix("oa/b"))
	request.Delimiter = "::"
	require.Equal(t, "oa/b::", request.GetCommonPrefix("oa/b:::c"))
	request.Delimiter = ""
	require.Empty(t, request.GetCommonPrefix("oa/b/c"))
}

func FuzzServe(f *testing.F) {
	target, client := newRecorder()
	for _, method := range allMethods {
		_, _, _ = callMethod(client, method, target.random)
		f.Add(target.encodedRequest)
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		target, _ := newRecorder()
		reply := slices.Concat(Serve(t.Context(), target, request)...)
		require.Equal(t, reply[0] == 0, target.request != nil)
		if accepted, ok := target.request.(wire.Message); ok {
			Serve(t.Context(), target, slices.Concat(wire.Version(request[1]).EncodeBuffers(request[:2], accepted)...))
			require.NotSame(t, accepted, target.request)
			require.Equal(t, accepted, target.request)
		}
	})
}

func FuzzReply(f *testing.F) {
	target, client := newRecorder()
	for index, method := range allMethods {
		_, reply, _ := callMethod(client, method, target.random)
		f.Add(uint8(index), wire.Append([]byte{0}, reply.(wire.Message)))
	}
	f.Fuzz(func(t *testing.T, index uint8, data []byte) {
		method := allMethods[int(index)%len(allMethods)]
		client := NewClient(transportFunc(func(Lane, []byte) ([]byte, error) { return data, nil }))
		_, first, err := callMethod(client, method, target.random)
		if err != nil {
			require.True(t, errors.Is(err, wire.ErrMalformed) || data[0] != 0, err)
			return
		}
		data = wire.Append([]byte{0}, first.(wire.Message))
		_, second, err := callMethod(client, method, target.random)
		require.NoError(t, err)
		require.Equal(t, first, second)
	})
}

func (r *recorder) GetStatus(_ context.Context, request *StatusRequest) (*StatusReply, error) {
	return recordCall[StatusReply](r, request)
}

func (r *recorder) Query(_ context.Context, request *QueryRequest) (*QueryReply, error) {
	return recordCall[QueryReply](r, request)
}

func (r *recorder) List(_ context.Context, request *ListRequest) (*ListReply, error) {
	return recordCall[ListReply](r, request)
}

func (r *recorder) Apply(_ context.Context, request *ApplyRequest) (*ApplyReply, error) {
	return recordCall[ApplyReply](r, request)
}

func (r *recorder) EstimateReads(_ context.Context, request *EstimateRequest) (*EstimateReply, error) {
	return recordCall[EstimateReply](r, request)
}

func (r *recorder) ReadBody(_ context.Context, request *ReadBodyRequest) (*DataReply, error) {
	return recordCall[DataReply](r, request)
}

func (r *recorder) ReadBlob(_ context.Context, request *ReadBlobRequest) (*DataReply, error) {
	return recordCall[DataReply](r, request)
}

func (r *recorder) WriteBlob(_ context.Context, request *WriteBlobRequest) (*Header, error) {
	return recordCall[Header](r, request)
}

func (r *recorder) Summarize(_ context.Context, request *SummarizeRequest) (*SummarizeReply, error) {
	return recordCall[SummarizeReply](r, request)
}

func (r *recorder) Scan(_ context.Context, request *ScanRequest) (*ScanReply, error) {
	return recordCall[ScanReply](r, request)
}

func (r *recorder) Fetch(_ context.Context, request *FetchRequest) (*FetchReply, error) {
	return recordCall[FetchReply](r, request)
}

func (r *recorder) ListDamage(_ context.Context, request *ListDamageRequest) (*ListDamageReply, error) {
	return recordCall[ListDamageReply](r, request)
}

func (r *recorder) Confirm(_ context.Context, request *ConfirmRequest) (*ConfirmReply, error) {
	return recordCall[ConfirmReply](r, request)
}

func (r *recorder) Purge(_ context.Context, request *PurgeRequest) (*Header, error) {
	return recordCall[Header](r, request)
}

func (r *recorder) Propose(_ context.Context, request *QueryRequest) (*QueryReply, error) {
	return recordCall[QueryReply](r, request)
}
