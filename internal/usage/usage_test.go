package usage

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newClient(index int) Client { return Client{strconv.Itoa(index), "tiles"} }

func TestFullTableCountsFurtherClientsTogetherUntilOthersAreIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable()
		for index := range 3 * MaxClients {
			table.Add(newClient(index), "").Requests.Add(1)
		}
		require.Len(t, table.GetTotals(), MaxClients+1)
		require.EqualValues(t, 2*MaxClients, table.Find(Client{AccessKeyID: Overflow}).Requests.Load())

		time.Sleep(evictionInterval)
		table.Find(newClient(0)).SentBytes.Add(1) // A long download is active without a new request.
		table.Add(newClient(-1), "late").Requests.Add(1)
		require.ElementsMatch(t, []Entry{
			{newClient(0), "", Amounts{1, 1, 0}}, {newClient(-1), "late", Amounts{1, 0, 0}}, {Client{AccessKeyID: Overflow}, "", Amounts{2 * MaxClients, 0, 0}},
		}, table.GetTotals())
	})
}

func TestRatesCoverOnlyTheLastSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable()
		counters := table.Add(newClient(0), "rig")
		var rates []Entry
		for range 30 {
			counters.Requests.Add(10)
			counters.ReceivedBytes.Add(500)
			time.Sleep(time.Second)
			rates = table.GetRates()
			require.Equal(t, []Entry{{newClient(0), "rig", Amounts{10, 0, 500}}}, rates)
		}
		for range 2 * rateInterval / time.Second {
			time.Sleep(time.Second)
			rates = table.GetRates()
		}
		require.Empty(t, rates)
	})
}

func TestBusiestClientsHaveTheMostBytesOrTheMostRequestsOverAllNodes(t *testing.T) {
	newEntry := func(index int, requests, sentBytes float64) Entry {
		return Entry{newClient(index), "", Amounts{requests, sentBytes, 0}}
	}
	entries := []Entry{newEntry(0, 1, 600), newEntry(1, 1, 900), newEntry(2, 50, 0), newEntry(3, 2, 10), newEntry(0, 1, 600)}
	require.Equal(t, []Entry{newEntry(0, 2, 1200), newEntry(2, 50, 0)}, SelectBusiest(entries, 1))
	require.Len(t, SelectBusiest(entries, 9), 4)
	require.Empty(t, SelectBusiest(nil, 9))
}

func BenchmarkCountRequest(b *testing.B) {
	table := NewTable()
	for index := range MaxClients {
		table.Add(newClient(index), "")
	}
	b.RunParallel(func(iterations *testing.PB) {
		for client := newClient(7); iterations.Next(); {
			counters := table.Find(client)
			counters.Requests.Add(1)
			counters.SentBytes.Add(16 << 10)
		}
	})
}
