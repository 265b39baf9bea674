package admin

import (
	"cmp"
	"strconv"

	"github.com/dustin/go-humanize"

	"plenum/internal/usage"
)

const (
	// shownClientCount is the number of clients that the status selects by bytes, and again by requests.
	shownClientCount = 10
	// reportedClientCount is the same for each member's report. It is larger, so that the sums of the shown clients are complete.
	reportedClientCount = 2 * shownClientCount
)

// selectBusiestClients returns the rates of the busiest clients through all reachable members.
func (s *Status) selectBusiestClients() []usage.Entry {
	var rates []usage.Entry
	for _, node := range s.Nodes {
		if node.activity != nil {
			rates = append(rates, node.activity.ClientRates...)
		}
	}
	return usage.SelectBusiest(rates, shownClientCount)
}

func buildClientTable(rates []usage.Entry) table {
	result := table{Columns: []string{"Busiest keys", "Name", "Bucket", "Requests/s", "Sent/s", "Received/s"}}
	for _, rate := range rates {
		name := "-"
		if rate.KeyName != "" {
			name = strconv.Quote(rate.KeyName) // It may have control characters.
		}
		result.Rows = append(result.Rows, row{Cells: []string{
			rate.AccessKeyID, name, cmp.Or(rate.Bucket, "-"), humanize.CommafWithDigits(rate.Requests, 1),
			formatBytes(int64(rate.SentBytes)), formatBytes(int64(rate.ReceivedBytes)),
		}})
	}
	return result
}

func (w metricWriter) addClients(totals []usage.Entry) {
	for _, total := range totals {
		labels := []string{"access_key_id", total.AccessKeyID, "key_name", total.KeyName, "bucket", total.Bucket}
		w.addCounter("client_requests", "S3 requests by access key and bucket.", total.Requests, labels...)
		w.addCounter("client_sent_bytes", "Bytes of their response bodies.", total.SentBytes, labels...)
		w.addCounter("client_received_bytes", "Bytes of their request bodies.", total.ReceivedBytes, labels...)
	}
}
