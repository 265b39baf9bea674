package bench

import (
	"fmt"
	"html"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"plenum/internal/bench/dataset"
)

func getPartCount(size, partSize int64) int { return int((size + partSize - 1) / partSize) }

// uploadMultipartObject sends the parts one after another. Its latency covers the whole upload.
func (worker *worker) uploadMultipartObject() error {
	object := worker.allocateObject(worker.multipartObjects)
	object.partSize = worker.partSize
	if err := uploadParts(workerGroup{worker}, object); err != nil {
		return err
	}
	worker.created.pushObjects(object)
	return nil
}

// uploadParts divides the parts of object among workers. The first of them creates and completes the upload.
func uploadParts(workers workerGroup, object object) error {
	first, body := workers[0], object.content.GetBody(object.contentIndex, 0)
	first.beginObjectRequest(http.MethodPost, object, "uploads=")
	if err := first.performRequest(); err != nil {
		return err
	}
	uploadQuery := "uploadId=" + escapeQueryValue(first.getElementText("UploadId"))
	parts := make([]string, getPartCount(body.Size, object.partSize))
	err := workers.distributeTasks(len(parts), func(worker *worker, index int) error {
		worker.beginObjectRequest(http.MethodPut, object, fmt.Sprintf("partNumber=%d&%s", index+1, uploadQuery))
		worker.request.Body = worker.getSection(body, int64(index)*object.partSize, object.partSize)
		if err := worker.performRequest(); err != nil {
			return err
		}
		parts[index] = fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>",
			index+1, html.EscapeString(string(worker.connection.GetHeader("ETag"))))
		return nil
	})
	if err != nil {
		return err
	}
	first.beginObjectRequest(http.MethodPost, object, uploadQuery)
	first.setDocumentBody("<CompleteMultipartUpload " + namespaceAttribute + ">" + strings.Join(parts, "") + "</CompleteMultipartUpload>")
	if err := first.performRequest(); err != nil {
		return err
	}
	first.byteCount = body.Size
	return first.verifyETag([]byte(first.getElementText("ETag")), body, object.partSize)
}

// downloadParts divides the ranges of object's parts among workers.
func downloadParts(workers workerGroup, object object) error {
	size := object.content.GetSize(object.contentIndex)
	return workers.distributeTasks(getPartCount(size, object.partSize), func(worker *worker, index int) error {
		offset := int64(index) * object.partSize
		return worker.readObject(http.MethodGet, object, byteRange{offset, min(object.partSize, size-offset)})
	})
}

// scanFlags holds the flags of `plenum bench scan`.
type scanFlags struct {
	target   targetFlags
	output   outputFlags
	workload workload
}

func newScanCommand() *cobra.Command {
	flags := scanFlags{workload: getDefaultWorkload()}
	command := &cobra.Command{
		Use:          "scan upload|download",
		Short:        "Time one large object: up in concurrent parts, or down in concurrent ranges",
		ValidArgs:    []string{"upload", "download"},
		Args:         cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		SilenceUsage: true,
		RunE:         flags.transferScan,
	}
	set := command.Flags()
	flags.target.addFlags(set)
	flags.output.addFlags(set)
	set.StringVar(&flags.workload.multipartSize, "multipart-size", "5GiB", "size of the object")
	set.StringVar(&flags.workload.partSize, "part-size", flags.workload.partSize, "size of each part or range")
	set.IntVar(&flags.workload.connectionCount, "connections", 10, "concurrent requests over all endpoints")
	return command
}

func (flags *scanFlags) transferScan(command *cobra.Command, arguments []string) error {
	target, err := flags.target.buildTarget()
	if err != nil {
		return err
	}
	flags.workload.sizes = flags.workload.multipartSize
	run, err := newStandaloneRun(target, flags.workload)
	if err != nil {
		return err
	}
	if err := run.createBucket(); err != nil {
		return err
	}
	workers := make(workerGroup, run.getConnectionCount())
	for index := range workers {
		workers[index] = run.newWorker(index % len(target.endpoints))
		defer workers[index].connection.Close()
	}
	// The key is outside every prefilled range.
	object, transfer := newObject(run.model.dataset, dataset.MaxKeyCount-1), uploadParts
	if object.partSize = run.partSize; arguments[0] == "download" {
		transfer = downloadParts
	}
	// Computing the ETag takes longer than the transfer, so it is verified afterwards.
	target.skipETags = true
	start := time.Now()
	if err := transfer(workers, object); err != nil {
		return err
	}
	seconds := time.Since(start).Seconds()
	target.skipETags = flags.target.skipETags
	if err := workers[0].readObject(http.MethodHead, object, byteRange{}); err != nil {
		return err
	}
	rate := float64(object.content.GetSize(object.contentIndex)) / 1e6 / seconds
	return flags.output.writeOutput(command.OutOrStdout(), fmt.Sprintf("%.2f s, %.0f MB/s\n", seconds, rate),
		map[string]float64{"seconds": seconds, "megabytes_per_second": rate})
}
