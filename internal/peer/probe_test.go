package peer

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// useResolver makes a client reach its peer by a name that lookUpHost resolves.
func useResolver(lookUpHost func(ctx context.Context) ([]string, error)) func(*Options) {
	return func(options *Options) {
		_, port, _ := net.SplitHostPort(options.Addresses[1])
		options.Addresses[1] = "b.invalid:" + port
		options.lookUpHost = func(ctx context.Context, _ string) ([]string, error) { return lookUpHost(ctx) }
	}
}

func TestMemberJoinsWhenNameLookupIsSlow(t *testing.T) {
	t.Parallel()
	var lookupCount atomic.Int64
	startPair(t, &stubReplica{}, useResolver(func(ctx context.Context) ([]string, error) {
		lookupCount.Add(1)
		select {
		case <-time.After(2 * handshakeTimeout):
			return []string{"127.0.0.1"}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}))
	require.LessOrEqual(t, lookupCount.Load(), int64(2))
}

func TestMemberReconnectsWhileNameServerIsDown(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(ctx context.Context){
		"error": func(context.Context) {}, "no answer": func(ctx context.Context) { <-ctx.Done() },
	} {
		t.Run(name, func(t *testing.T) {
			var hasAnswered atomic.Bool
			pair := startPair(t, &stubReplica{}, useResolver(func(ctx context.Context) ([]string, error) {
				if !hasAnswered.Swap(true) {
					return []string{"127.0.0.1"}, nil
				}
				fail(ctx)
				return nil, errors.New("name server failure")
			}))
			for _, isDown := range []bool{true, false} {
				faults["kill"](pair.proxy, isDown)
				pair.client.waitUntilConnected(t, !isDown)
			}
		})
	}
}

func TestMemberFollowsItsNameToAnotherAddress(t *testing.T) {
	t.Parallel()
	var lookupCount atomic.Int64
	// A listener that closes every connection stands for the member's former address.
	results := [][]string{nil, {"127.0.0.2"}, {"127.0.0.2", "127.0.0.1"}}
	listenAtFormerAddress := func(options *Options) {
		_, port, _ := net.SplitHostPort(options.Addresses[1])
		listener, err := net.Listen("tcp", "127.0.0.2:"+port)
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				_ = conn.Close()
			}
		}()
	}
	pair := startPair(t, &stubReplica{}, listenAtFormerAddress, useResolver(func(context.Context) ([]string, error) {
		if hosts := results[min(lookupCount.Add(1)-1, 2)]; hosts != nil {
			return hosts, nil
		}
		return nil, errors.New("no such host")
	}))
	require.Equal(t, 1, pair.client.log.countMatches("no such host"))
}
