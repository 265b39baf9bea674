// Package usage counts a node's requests and bytes by access key and bucket, in bounded memory.
package usage

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxClients bounds the clients that have their own counters.
	MaxClients = 256
	// A full table drops the clients that have been idle since its previous eviction, at most once in evictionInterval.
	evictionInterval = time.Minute
	// Rates cover one to two times rateInterval.
	rateInterval = 5 * time.Second
)

// The values of Client.AccessKeyID that are no key. A key's ID cannot have a space.
const (
	// Anonymous stands for the requests without a valid credential.
	Anonymous = "no key"
	// Overflow stands for all clients beyond MaxClients.
	Overflow = "other keys"
)

// Client is one access key in one bucket. Bucket is empty for a request that names no existing bucket.
type Client struct {
	AccessKeyID string `json:"access_key_id"`
	Bucket      string `json:"bucket"`
}

// Counters belong to one client.
type Counters struct {
	Requests, SentBytes, ReceivedBytes atomic.Int64

	keyName string
	// evictionMark is the sum of the counters at the previous eviction. Table.mutex guards it and the following field.
	evictionMark int64
	// samples are from Table.sampleTimes.
	samples [2]Amounts
}

func (c *Counters) load() Amounts {
	return Amounts{float64(c.Requests.Load()), float64(c.SentBytes.Load()), float64(c.ReceivedBytes.Load())}
}

// Amounts are totals, or rates per second.
type Amounts struct {
	Requests      float64 `json:"requests"`
	SentBytes     float64 `json:"sent_bytes"`
	ReceivedBytes float64 `json:"received_bytes"`
}

// Add adds other to a.
func (a *Amounts) Add(other Amounts) {
	*a = Amounts{a.Requests + other.Requests, a.SentBytes + other.SentBytes, a.ReceivedBytes + other.ReceivedBytes}
}

// Entry has the amounts of one client.
type Entry struct {
	Client
	KeyName string `json:"key_name"`
	Amounts
}

// Table has the counters of one node.
type Table struct {
	// clients is replaced instead of modified, so that a request takes no lock.
	clients atomic.Pointer[map[Client]*Counters]

	mutex        sync.Mutex
	lastEviction time.Time
	// sampleTimes has the older time first.
	sampleTimes [2]time.Time
}

// NewTable returns a table that has only the client Overflow.
func NewTable() *Table {
	t := &Table{sampleTimes: [2]time.Time{time.Now(), time.Now()}}
	t.clients.Store(&map[Client]*Counters{{AccessKeyID: Overflow}: {}})
	return t
}

// Find returns the counters of client, or nil. It does not allocate.
func (t *Table) Find(client Client) *Counters { return (*t.clients.Load())[client] }

// Add returns the counters of client, or those of Overflow if the table is full.
func (t *Table) Add(client Client, keyName string) *Counters {
	if counters := t.Find(client); counters != nil {
		return counters
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if counters := t.Find(client); counters != nil {
		return counters
	}
	if len(*t.clients.Load()) > MaxClients && !t.evictIdleClients() {
		return t.Find(Client{AccessKeyID: Overflow})
	}
	// The strings may be parts of a whole request.
	clients, client := maps.Clone(*t.clients.Load()), Client{strings.Clone(client.AccessKeyID), strings.Clone(client.Bucket)}
	clients[client] = &Counters{keyName: keyName}
	t.clients.Store(&clients)
	return clients[client]
}

func (t *Table) evictIdleClients() (hasEvicted bool) {
	if time.Since(t.lastEviction) < evictionInterval {
		return false
	}
	t.lastEviction = time.Now()
	clients := maps.Clone(*t.clients.Load())
	maps.DeleteFunc(clients, func(client Client, counters *Counters) bool {
		previous := counters.evictionMark
		counters.evictionMark = counters.Requests.Load() + counters.SentBytes.Load() + counters.ReceivedBytes.Load()
		return counters.evictionMark == previous && client.AccessKeyID != Overflow
	})
	t.clients.Store(&clients)
	return len(clients) <= MaxClients
}

// GetTotals returns the amounts of each client since it was added, in no order.
func (t *Table) GetTotals() (entries []Entry) {
	for client, counters := range *t.clients.Load() {
		entries = append(entries, Entry{client, counters.keyName, counters.load()})
	}
	return entries
}

// GetRates returns the recent rates of the clients that were active, in no order. It must be called every few seconds.
func (t *Table) GetRates() (entries []Entry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	isSampleDue := now.Sub(t.sampleTimes[1]) >= rateInterval
	if isSampleDue {
		t.sampleTimes = [2]time.Time{t.sampleTimes[1], now}
	}
	seconds := max(now.Sub(t.sampleTimes[0]).Seconds(), 1)
	for client, counters := range *t.clients.Load() {
		current := counters.load()
		if isSampleDue {
			counters.samples = [2]Amounts{counters.samples[1], current}
		}
		if earlier := counters.samples[0]; current != earlier {
			entries = append(entries, Entry{client, counters.keyName, Amounts{
				(current.Requests - earlier.Requests) / seconds, (current.SentBytes - earlier.SentBytes) / seconds,
				(current.ReceivedBytes - earlier.ReceivedBytes) / seconds,
			}})
		}
	}
	return entries
}

// SelectBusiest adds up the entries of each client. It returns the count clients with the most bytes and the count
// with the most requests, in descending order of bytes.
func SelectBusiest(entries []Entry, count int) []Entry {
	sums := map[Client]Entry{}
	for _, entry := range entries {
		entry.Add(sums[entry.Client].Amounts)
		sums[entry.Client] = entry
	}
	byRequests := slices.SortedFunc(maps.Values(sums), func(a, b Entry) int {
		return cmp.Or(cmp.Compare(b.Requests, a.Requests), cmp.Compare(a.AccessKeyID, b.AccessKeyID), cmp.Compare(a.Bucket, b.Bucket))
	})
	byBytes := slices.SortedStableFunc(slices.Values(byRequests), func(a, b Entry) int {
		return cmp.Compare(b.SentBytes+b.ReceivedBytes, a.SentBytes+a.ReceivedBytes)
	})
	count = min(count, len(sums))
	others := slices.DeleteFunc(byBytes[count:], func(entry Entry) bool { return !slices.Contains(byRequests[:count], entry) })
	return byBytes[:count+len(others)]
}
