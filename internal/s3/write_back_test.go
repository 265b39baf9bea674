package s3_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/s3"
	"plenum/internal/testcluster"
)

func TestReadThatWaitsForTheCopyOfAScanBlocksNoOtherRead(t *testing.T) {
	e := startEndpoint(t, s3.Options{Limits: singleRequestLimits})
	tile, scan := makeBody(1000), makeBody(record.MaxBodySize+1)
	e.putBytes("tile", tile)
	e.cluster.WaitUntilConverged()
	e.cluster.StopRepair()
	missed := e.cluster.Refuse(testcluster.Requests("WriteBlob", "Apply").To(2))
	e.putBytes("scan", scan)
	e.cluster.Nodes[1].Kill()
	held := e.cluster.Hold(testcluster.Requests("WriteBlob").To(2))
	missed.Disable()

	waiting := e.connect()
	defer waiting.Close()
	waiting.sendHeaders(rootCredentials, "GET", "/tiles/scan", "Range", "bytes=0-99")
	e.cluster.WaitForMessages(held, 1)
	status := e.sendSigned("GET", "/tiles/tile", "").status
	held.Release()
	require.Equal(t, http.StatusOK, status)
	require.EqualValues(t, scan[:100], waiting.receiveResponse().body)
}
