package s3

import (
	"cmp"
	"errors"
	"time"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/s3/admission"
	"plenum/internal/s3/transport"
)

// The limits of the S3 API.
const (
	maxKeyBytes           = catalog.MaxObjectKeySize
	maxUploadBytes        = 5 << 30
	maxPartNumber         = catalog.MaxPartNumber
	maxPageSize           = 1000
	maxBucketPageSize     = 10_000
	maxDeleteKeyCount     = 1000
	maxUserMetadataBytes  = 2 << 10
	maxStoredHeaderBytes  = 8 << 10
	maxTagCount           = 10
	maxTagKeyCharacters   = 128
	maxTagValueCharacters = 256
	maxCORSRuleCount      = 100
	maxPolicyBytes        = 20 << 10
)

// Limits on the size of a request.
const (
	// maxFieldCount applies to headers and to query parameters.
	maxFieldCount = 256
	// maxListXMLBytes applies to lists of keys or parts, maxXMLBytes to other XML.
	maxListXMLBytes = 4 << 20
	maxXMLBytes     = 64 << 10
)

// ConnectionMargin is the number of connections that a Server holds beyond Limits.MaxConnections.
const ConnectionMargin = transport.ConnectionMargin

// Limits bounds what clients can hold. The zero value of a field is its default.
type Limits struct {
	// MaxConnections is the number of connections above which a new one replaces an
	// idle one, or else gets SlowDown. See also ConnectionMargin.
	MaxConnections int
	// BufferBytes is the memory for requests in progress, which package admission divides.
	BufferBytes int64
	// HeaderTimeout bounds the TLS handshake and the arrival of a request's headers.
	HeaderTimeout time.Duration
	// IdleTimeout bounds the time between requests on a connection.
	IdleTimeout time.Duration
	// TransferTimeout bounds the wait for each 64 KiB of a request body, and for
	// the client to accept each 16 KiB of a response body.
	TransferTimeout time.Duration
}

func (l *Limits) setDefaults() {
	l.MaxConnections = cmp.Or(l.MaxConnections, 16_384)
	l.BufferBytes = cmp.Or(l.BufferBytes, 1536<<20)
	l.HeaderTimeout = cmp.Or(l.HeaderTimeout, 10*time.Second)
	l.IdleTimeout = cmp.Or(l.IdleTimeout, 2*time.Minute)
	l.TransferTimeout = cmp.Or(l.TransferTimeout, 20*time.Second)
}

// refusalLimits names the limit behind each cause of SlowDown. The first match applies.
var refusalLimits = []struct {
	name string
	err  error
}{
	{"connections", transport.ErrLimit},
	{"queue_delay", admission.ErrQueueDelay},
	{"spool", admission.ErrSpool},
	{"memory", admission.ErrOverloaded},
	{"disk_reads", quorum.ErrDisksBusy},
	{"send_window", quorum.ErrSendWindowFull},
	{"replication", quorum.ErrOverloaded},
}

// GetLimitNames returns the arguments that Options.ObserveRefusal can get.
func GetLimitNames() (names []string) {
	for _, limit := range refusalLimits {
		names = append(names, limit.name)
	}
	return names
}

// observeRefusal takes the cause of a SlowDown.
func (s *Server) observeRefusal(err error) {
	if errors.Is(err, admission.ErrQueueDelay) || errors.Is(err, quorum.ErrDisksBusy) {
		s.options.Scheduler.ObserveOverload()
	}
	for _, limit := range refusalLimits {
		if s.options.ObserveRefusal != nil && errors.Is(err, limit.err) {
			s.options.ObserveRefusal(limit.name)
			return
		}
	}
}
