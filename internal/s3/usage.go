package s3

import "plenum/internal/usage"

// getUsage returns the counters of the request's client. Names that no credential or bucket has must not fill the table.
func (x *exchange) getUsage() *usage.Counters {
	if x.usage != nil {
		return x.usage
	}
	table, client := x.server.options.Usage, usage.Client{AccessKeyID: usage.Anonymous, Bucket: x.bucket}
	hasKey := x.audit.isSigned || x.isShare && x.caller.AccessKeyID != ""
	if hasKey {
		client.AccessKeyID = x.caller.AccessKeyID
	}
	if x.usage = table.Find(client); x.usage != nil {
		return x.usage
	}
	var keyName string
	if hasKey {
		keyName = x.catalog.GetAccessKeyName(&x.caller)
		x.catalog.CacheBucket(x.bucket) // An upload is counted before it is authorized.
	}
	if !x.catalog.IsBucketCached(x.bucket) {
		client.Bucket = ""
	}
	x.usage = table.Add(client, keyName)
	return x.usage
}

// countRequest runs when the response is ready.
func (x *exchange) countRequest() {
	if x.operation != OperationHealth {
		x.getUsage().Requests.Add(1)
		x.countSentChunk(x.body)
	}
}

// countSentChunk counts no more than the length of the body, although a chunk may be loaded again after ReleaseBuffer.
func (x *exchange) countSentChunk(chunk []byte) {
	byteCount := min(int64(len(chunk)), x.contentLength-x.countedBytes)
	x.countedBytes += byteCount
	x.getUsage().SentBytes.Add(byteCount)
}
