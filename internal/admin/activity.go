package admin

import (
	"context"
	"encoding/json"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"plenum/internal/replica"
	"plenum/internal/usage"
)

// activity is the JSON type of replica.StatusReply.Activity.
type activity struct {
	AdminListen      string        `json:"admin_listen"`
	Traffic          trafficCounts `json:"traffic"`
	Version          string        `json:"version"`
	IsBehindOldProxy bool          `json:"behind_old_proxy,omitempty"`
	// ClientRates has the busiest clients of the member.
	ClientRates []usage.Entry `json:"client_rates"`
	// TotalRates covers all clients.
	TotalRates usage.Amounts `json:"total_rates"`
}

// reportingReplica adds the node's activity to its status.
type reportingReplica struct {
	replica.Replica
	options *Options
}

// GetReplica returns the replica that the node must serve to its peers, so that their pages show its traffic.
func (s *Server) GetReplica() replica.Replica {
	return reportingReplica{s.options.Repairer.GetReplica(), &s.options}
}

func (r reportingReplica) GetStatus(ctx context.Context, request *replica.StatusRequest) (*replica.StatusReply, error) {
	reply, err := r.Replica.GetStatus(ctx, request)
	if err != nil || request.OmitReport {
		return reply, err
	}
	extended := *reply
	isBehindOldProxy := r.options.IsBehindOldProxy != nil && r.options.IsBehindOldProxy()
	rates, total := r.options.Traffic.Clients.GetRates(), usage.Amounts{}
	for _, rate := range rates {
		total.Add(rate.Amounts)
	}
	extended.Activity, err = json.Marshal(activity{
		r.options.Listen, r.options.Traffic.readCounts(), r.options.Version, isBehindOldProxy,
		usage.SelectBusiest(rates, reportedClientCount), total,
	})
	return &extended, err
}

// getPageURL returns the status page of a member from its address in [members] and its admin.listen,
// or "" if the page is bound to the loopback interface of another host.
func getPageURL(peerAddress, adminListen string) string {
	peerHost, _, _ := net.SplitHostPort(peerAddress)
	host, port, err := net.SplitHostPort(adminListen)
	isLoopback := func(host string) bool {
		address, _ := netip.ParseAddr(host)
		return host == "localhost" || address.IsLoopback()
	}
	switch address, _ := netip.ParseAddr(host); {
	case err != nil, isLoopback(host) && !isLoopback(peerHost):
		return ""
	case host == "" || address.IsUnspecified():
		host = peerHost
	}
	return "http://" + net.JoinHostPort(host, port) + "/"
}

// plotWindow is the time span of the status page's plots.
const plotWindow = 10 * time.Minute

// trafficSample has the requests that all reachable members answered in the interval that ends at time.
type trafficSample struct {
	time    time.Time
	seconds float64
	trafficCounts
	rates usage.Amounts
}

// trafficHistory has the cluster's traffic during plotWindow.
type trafficHistory struct {
	mutex    sync.Mutex
	previous *Status
	samples  []trafficSample
}

// addStatus adds the interval since the previous call. A member counts only if it was reachable at both
// ends, and has not restarted.
func (h *trafficHistory) addStatus(status *Status) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous := h.previous
	if h.previous = status; previous == nil || !status.Time.After(previous.Time) {
		return
	}
	sample := trafficSample{time: status.Time, seconds: status.Time.Sub(previous.Time).Seconds()}
	for _, node := range status.Nodes {
		if node.activity == nil {
			continue
		}
		sample.rates.Add(node.activity.TotalRates)
		if index := slices.IndexFunc(previous.Nodes, func(earlier NodeStatus) bool { return earlier.Name == node.Name && earlier.activity != nil }); index >= 0 {
			sample.addDifference(&previous.Nodes[index].activity.Traffic, &node.activity.Traffic)
		}
	}
	isOld := func(old trafficSample) bool { return status.Time.Sub(old.time) > plotWindow }
	h.samples = append(slices.DeleteFunc(h.samples, isOld), sample)
}

func (h *trafficHistory) getSamples() []trafficSample {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.samples)
}
