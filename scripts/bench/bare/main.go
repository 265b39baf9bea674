// Command bare measures the limit of disks and a network: it moves and syncs bytes with no index, and by default no hash or encryption.
// Its server has no authentication, so run it only on a trusted network.
package main

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	random "math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
)

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}}

func main() {
	root := &cobra.Command{Use: "bare", SilenceUsage: true}
	root.AddCommand(newServeCommand(), newTransferCommand(), newTilesCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

// sendRequest fills destination from the response body.
func sendRequest(method, target string, body, destination []byte) error {
	request, err := http.NewRequest(method, target, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(response.Body) // The status is the error.
		return fmt.Errorf("%s %s: %s: %s", method, target, response.Status, message)
	}
	_, err = io.ReadFull(response.Body, destination)
	return err
}

// transfer moves data in requests of equal size.
type transfer struct {
	servers, replicas            []string
	totalBytes, requestBytes     int64
	connectionCount              int
	duration                     time.Duration
	isRandom, isCopy, isDownload bool
	doesWork                     bool
}

func newTransferCommand() *cobra.Command {
	var t transfer
	command := &cobra.Command{
		Use: "transfer SERVER...", Args: cobra.MinimumNArgs(1),
		Short: "Upload, download or copy through the servers in turn, and print MB/s",
		RunE: func(_ *cobra.Command, servers []string) error {
			t.servers = servers
			return t.measureRate()
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&t.replicas, "replicas", nil, "servers that store each upload, or from which --copy reads")
	flags.Int64Var(&t.totalBytes, "bytes", 1<<30, "size of the data")
	flags.Int64Var(&t.requestBytes, "request-bytes", 8<<20, "size of each request")
	flags.IntVar(&t.connectionCount, "connections", 8, "concurrent requests")
	flags.DurationVar(&t.duration, "duration", time.Hour, "time after which no request starts")
	flags.BoolVar(&t.isDownload, "download", false, "read the data")
	flags.BoolVar(&t.isCopy, "copy", false, "make the servers read the data from --replicas and store it")
	flags.BoolVar(&t.doesWork, "work", false, "add one MD5 and one encryption to an upload, and a decryption and a CRC to each copy")
	flags.BoolVar(&t.isRandom, "random", false, "select offsets at random until --duration has passed")
	return command
}

func (t *transfer) measureRate() error {
	if t.requestBytes < 1 || t.requestBytes > maxRequestBytes || t.totalBytes < t.requestBytes || t.isCopy && len(t.replicas) == 0 {
		return fmt.Errorf("expected --request-bytes from 1 to %d and at most --bytes, and --replicas with --copy", maxRequestBytes)
	}
	var group errgroup.Group
	var startedCount, finishedCount atomic.Int64
	start := time.Now()
	for range t.connectionCount {
		group.Go(func() error {
			buffer := make([]byte, t.requestBytes)
			_, _ = rand.Read(buffer) // It never fails.
			for time.Since(start) < t.duration {
				index := startedCount.Add(1) - 1
				if !t.isRandom && index >= t.totalBytes/t.requestBytes {
					break
				}
				if err := t.performRequest(index, buffer); err != nil {
					return err
				}
				finishedCount.Add(1)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Printf("%.0f\n", float64(finishedCount.Load()*t.requestBytes)/1e6/time.Since(start).Seconds())
	return nil
}

func (t *transfer) performRequest(index int64, buffer []byte) error {
	// The kernel serializes the writes to one file, so concurrent requests use different files.
	const fileCount = 16
	server := t.servers[index%int64(len(t.servers))]
	fileIndex, offset := index%fileCount, index/fileCount*t.requestBytes
	if t.isRandom {
		fileIndex, offset = random.Int64N(fileCount), random.Int64N(max(1, t.totalBytes/fileCount-maxRequestBytes/4))
	}
	query := url.Values{"offset": {strconv.FormatInt(offset, 10)}, "length": {strconv.FormatInt(t.requestBytes, 10)}}
	target := fmt.Sprintf("http://%s/data-%d?", server, fileIndex)
	switch {
	case t.isDownload:
		return sendRequest(http.MethodGet, target+query.Encode(), nil, buffer)
	case t.isCopy:
		query.Set("source", t.replicas[index%int64(len(t.replicas))])
		return sendRequest(http.MethodPut, target+query.Encode(), nil, nil)
	}
	if t.doesWork {
		query.Set("work", workOfReceiver)
	}
	query["replica"] = slices.DeleteFunc(slices.Clone(t.replicas), func(replica string) bool { return replica == server })
	return sendRequest(http.MethodPut, target+query.Encode(), buffer, nil)
}
