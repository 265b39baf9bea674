package simulation

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/testcluster"
	"plenum/test/history"
)

// outcomes has the errors that a client may get. Any other is a 500, which the
// checker rejects.
var outcomes = []struct {
	err    error
	status int
	code   string
}{
	{catalog.ErrNoSuchKey, http.StatusNotFound, history.CodeNoSuchKey},
	{catalog.ErrNoSuchBucket, http.StatusNotFound, history.CodeNoSuchBucket},
	{catalog.ErrNoSuchVersion, http.StatusNotFound, history.CodeNoSuchVersion},
	{catalog.ErrLocked, http.StatusForbidden, "AccessDenied"},
	{errDeleteMarker, http.StatusMethodNotAllowed, "MethodNotAllowed"},
	{catalog.ErrNoSuchUpload, http.StatusNotFound, history.CodeNoSuchUpload},
	{errNoPolicy, http.StatusNotFound, history.CodeNoSuchPolicy},
	{catalog.ErrInvalidPart, http.StatusBadRequest, history.CodeInvalidPart},
	{catalog.ErrBucketNotEmpty, http.StatusConflict, "BucketNotEmpty"},
	{catalog.ErrPreconditionFailed, http.StatusPreconditionFailed, "PreconditionFailed"},
	{errInvalidRange, http.StatusRequestedRangeNotSatisfiable, "InvalidRange"},
	{quorum.ErrConflict, http.StatusConflict, "ConditionalRequestConflict"},
	{quorum.ErrDiskFull, http.StatusInsufficientStorage, "InsufficientStorage"},
	{quorum.ErrOverloaded, http.StatusServiceUnavailable, "SlowDown"},
	{quorum.ErrNoQuorum, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{quorum.ErrBodyGone, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{quorum.ErrGuardFailed, http.StatusServiceUnavailable, "ServiceUnavailable"},
}

var (
	errNoPolicy     = errors.New("the bucket has no policy")
	errInvalidRange = errors.New("the range starts after the end of the object")
)

// backend takes the place of HTTP: it runs each request on a node's catalog.
type backend struct {
	cluster *testcluster.Cluster
	// handlers has the requests in progress, which can outlast their clients.
	handlers     sync.WaitGroup
	requestCount atomic.Uint64
	// isVersioned means that the main bucket may be versioned.
	isVersioned bool
	// finalMembers, unless nil, stand for all endpoints.
	finalMembers []*testcluster.Node
}

func (b *backend) Close() { b.handlers.Wait() }

// Send treats the node as a socket does. A paused node gets the request when it
// resumes, also if the client has gone, and a crash breaks the connection.
func (b *backend) Send(ctx context.Context, operation *history.Operation, body []byte) []byte {
	server := b.cluster.Nodes[operation.Endpoint].GetServer()
	if b.finalMembers != nil {
		server = b.finalMembers[operation.Endpoint%len(b.finalMembers)].GetServer()
	}
	if server.GetLifetime().Err() != nil {
		operation.NotSent, operation.Error = true, "connection refused"
		return nil
	}
	var isDisconnected atomic.Bool
	handlerContext, cancelHandler := context.WithCancel(server.GetLifetime())
	h := &handler{
		Operation: *operation, ctx: handlerContext, catalog: server.GetCatalog(), caller: testcluster.NewRootCaller(),
	}
	h.caller.IsDisconnected = isDisconnected.Load
	// A server may notice a disconnect at once, or only when it asks.
	isDisconnectNoticed := b.requestCount.Add(1)%2 == 0
	h.caller.SendsBodyImmediately = b.requestCount.Load()%5 < 2
	if h.Bucket == mainBucket && !b.isVersioned && b.requestCount.Load()%3 == 0 {
		h.coordinator = server.GetCoordinator()
	}
	responded := make(chan struct{})
	b.handlers.Go(func() {
		defer cancelHandler()
		if server.WaitUntilRunning() {
			h.serve(body)
		}
		if server.WaitUntilRunning() {
			close(responded)
		}
	})
	select {
	case <-responded:
		*operation = h.Operation
		return h.content
	case <-server.GetLifetime().Done():
		operation.Error = "connection reset"
	case <-ctx.Done():
		operation.Error = "abandoned"
		isDisconnected.Store(true)
		if isDisconnectNoticed {
			cancelHandler()
		}
	}
	return nil
}

// handler is the server's side of one request.
type handler struct {
	history.Operation
	ctx     context.Context
	catalog *catalog.Catalog
	caller  *catalog.Caller
	// coordinator, unless nil, selects expireObject for a conditional delete.
	coordinator *quorum.Coordinator
	// content is the body of the response to a GET.
	content []byte
}

func (h *handler) serve(body []byte) {
	if h.Available {
		h.caller.Consistency = quorum.ConsistencyAvailable
	}
	err := h.callCatalog(body)
	h.Status, h.Label = http.StatusOK, history.LabelQuorum
	if h.caller.PossiblyStale {
		h.Label, h.CacheControl = history.LabelPossiblyStale, "no-store"
	}
	if err == nil {
		return
	}
	h.Status, h.Error = http.StatusInternalServerError, err.Error()
	for _, outcome := range outcomes {
		if errors.Is(err, outcome.err) {
			h.Status, h.Code = outcome.status, outcome.code
			return
		}
	}
}

func (h *handler) callCatalog(body []byte) error {
	ctx, c, caller := h.ctx, h.catalog, h.caller
	switch h.Kind {
	case history.KindPut:
		content := testcluster.NewContent(body)
		return h.setWritten(c.PutObject(ctx, caller, h.Bucket, h.Key, h.getAttributes(), content, h.getCondition()))
	case history.KindCopy, history.KindSelfCopy:
		return h.copyObject()
	case history.KindDelete:
		return h.deleteObjects()
	case history.KindEnableVersioning:
		return c.EnableVersioning(ctx, caller, h.Bucket)
	case history.KindEnableLocking:
		return c.SetLockConfiguration(ctx, caller, h.Bucket, catalog.LockConfiguration{})
	case history.KindLock:
		return h.lockVersion()
	case history.KindDeleteVersion:
		return h.deleteVersions()
	case history.KindListVersions:
		return h.listVersions()
	case history.KindGet, history.KindHead, history.KindGetVersion:
		return h.readObject()
	case history.KindList:
		return h.listObjects()
	case history.KindCreateUpload:
		upload, err := c.CreateUpload(ctx, caller, h.Bucket, h.Key, h.getAttributes(), catalog.Checksum{})
		if err == nil {
			h.Upload.ID = upload.ID
		}
		return err
	case history.KindUploadPart:
		open := func(*catalog.Upload) (catalog.Content, error) { return testcluster.NewContent(body), nil }
		part, err := c.UploadPart(ctx, caller, h.Bucket, h.Key, h.Upload.ID, h.Upload.PartNumber, open)
		if err == nil {
			h.ResponseETag = hex.EncodeToString(part.MD5[:])
		}
		return err
	case history.KindAbortUpload:
		return c.AbortUpload(ctx, caller, h.Bucket, h.Key, h.Upload.ID)
	case history.KindComplete, history.KindCompleteAgain, history.KindCompleteAborted:
		return h.completeUpload()
	case history.KindCreateBucket:
		return c.CreateBucket(ctx, caller, h.Bucket)
	case history.KindDeleteBucket:
		return c.DeleteBucket(ctx, caller, h.Bucket)
	case history.KindPutPolicy:
		return c.SetPolicy(ctx, caller, h.Bucket, &catalog.Policy{PublicRead: true, Document: []byte(h.formatWriteID())})
	case history.KindDeletePolicy:
		return c.SetPolicy(ctx, caller, h.Bucket, nil)
	case history.KindGetPolicy:
		policy, err := c.GetPolicy(ctx, caller, h.Bucket)
		if policy == nil {
			return cmp.Or(err, errNoPolicy)
		}
		return h.parseWriteID(string(policy.Document))
	default:
		return fmt.Errorf("unknown operation kind %q", h.Kind)
	}
}

func (h *handler) formatWriteID() string { return strconv.FormatUint(h.Value.WriteID, 10) }

func (h *handler) parseWriteID(text string) (err error) {
	h.Value.WriteID, err = strconv.ParseUint(text, 10, 64)
	return err
}

func (h *handler) getAttributes() catalog.Attributes {
	return catalog.Attributes{Headers: []catalog.Pair{{Name: history.WriteIDHeader, Value: h.formatWriteID()}}}
}

func formatETag(object *catalog.Object) string {
	if object.PartCount > 0 {
		return fmt.Sprintf("%x-%d", object.MD5, object.PartCount)
	}
	return hex.EncodeToString(object.MD5[:])
}

func (h *handler) getCondition() catalog.Condition {
	condition := catalog.Condition{IfAbsent: h.Condition.IfAbsent}
	if eTag := h.Condition.IfMatch; eTag != "" {
		condition.IfMatch = func(current *catalog.Object) bool { return formatETag(current) == eTag }
	}
	return condition
}

func (h *handler) setWritten(object *catalog.Object, err error) error {
	if err == nil {
		h.ResponseETag, h.VersionID = formatETag(object), object.VersionID.String()
	}
	return err
}

func (h *handler) copyObject() error {
	source := catalog.Source{Bucket: h.Bucket, Key: cmp.Or(h.SourceKey, h.Key)}
	if h.Kind == history.KindCopy {
		source.Select = func(object *catalog.Object, _ bool) (catalog.Range, error) {
			if formatETag(object) != h.Value.ETag {
				return catalog.Range{}, fmt.Errorf("the source has ETag %s, expected %s", formatETag(object), h.Value.ETag)
			}
			return catalog.Range{}, nil
		}
	}
	options := catalog.CopyOptions{Headers: new(h.getAttributes().Headers), Condition: h.getCondition()}
	return h.setWritten(h.catalog.CopyObject(h.ctx, h.caller, h.Bucket, h.Key, source, options))
}

func (h *handler) deleteObjects() error {
	if h.coordinator != nil && h.Keys == nil && h.Condition != (history.Condition{}) {
		return h.expireObject()
	}
	deletes := []catalog.ConditionalDelete{{Key: h.Key, Condition: h.getCondition()}}
	if h.Keys != nil {
		deletes = nil
		for _, key := range h.Keys {
			deletes = append(deletes, catalog.ConditionalDelete{Key: key})
		}
	}
	results, err := h.catalog.DeleteObjectsIf(h.ctx, h.caller, h.Bucket, deletes)
	for _, deleted := range deletes {
		if id := deleted.MarkerID.String(); h.Keys == nil {
			h.VersionID = id
		} else if id != "" {
			h.Versions = append(h.Versions, history.ListedVersion{Entry: history.Entry{Key: deleted.Key}, VersionID: id})
		}
	}
	return errors.Join(append(results, err)...)
}

func (h *handler) readObject() error {
	var selectRange catalog.Selector
	if h.Kind != history.KindHead {
		selectRange = func(object *catalog.Object, _ bool) (catalog.Range, error) {
			if h.Offset >= object.Size {
				return catalog.Range{}, errInvalidRange
			}
			return catalog.Range{Offset: h.Offset, Length: min(cmp.Or(h.Length, object.Size), object.Size-h.Offset)}, nil
		}
	}
	object, body, err := h.getVersion(selectRange)
	if err != nil {
		return err
	}
	if body != nil {
		defer body.Close()
		h.content, err = io.ReadAll(body)
	}
	if err != nil && h.Kind == history.KindGetVersion {
		return fmt.Errorf("%w: %s", quorum.ErrBodyGone, err.Error())
	} else if err != nil {
		// The client has the header by now, and then a broken connection.
		h.Kind, h.Error = history.KindHead, err.Error()
	}
	h.Value = history.Value{ETag: formatETag(object), Size: object.Size}
	if len(object.Headers) != 1 {
		return fmt.Errorf("the object has the headers %v, expected only %s", object.Headers, history.WriteIDHeader)
	}
	return h.parseWriteID(object.Headers[0].Value)
}

func (h *handler) listObjects() error {
	page := *h.Page
	options := catalog.ListOptions{Prefix: h.Key, Delimiter: page.Delimiter, StartAfter: page.Token, Limit: page.Limit}
	listed, err := h.catalog.ListObjects(h.ctx, h.caller, h.Bucket, options)
	if err != nil {
		return err
	}
	names := slices.Clone(listed.CommonPrefixes)
	for _, object := range listed.Items {
		page.Entries = append(page.Entries, history.Entry{Key: object.Key, ETag: formatETag(&object), Size: object.Size})
		names = append(names, object.Key)
	}
	if listed.Truncated && len(names) > 0 && listed.Last != slices.Max(names) {
		return fmt.Errorf("the page %q continues after %q", names, listed.Last)
	}
	page.CommonPrefixes, page.Truncated, page.NextToken = listed.CommonPrefixes, listed.Truncated, listed.Last
	h.Page = &page
	return nil
}

func (h *handler) completeUpload() error {
	completion := catalog.Completion{Size: -1, Condition: h.getCondition()}
	for index, eTag := range h.Upload.PartETags {
		digest, err := hex.DecodeString(eTag)
		if err != nil {
			return err
		}
		completion.Parts = append(completion.Parts, catalog.CompletedPart{Number: index + 1, MD5: [md5.Size]byte(digest)})
	}
	return h.setWritten(h.catalog.CompleteUpload(h.ctx, h.caller, h.Bucket, h.Key, h.Upload.ID, completion))
}
