package s3

import (
	"io"
	"strings"

	"plenum/internal/catalog"
)

func (x *exchange) createBucket() error {
	if err := catalog.ValidateBucketName(x.bucket); err != nil {
		return codeInvalidBucketName.newError("%v", err)
	}
	if x.hasBucketConfiguration() {
		// Every location is accepted, like every region in a signature.
		var request struct{ LocationConstraint string }
		if err := x.readXML(catalog.ActionConfigure, maxXMLBytes, "CreateBucketConfiguration", &request); err != nil {
			return err
		}
	}
	x.addHeader("Location", "/"+x.bucket)
	create := x.catalog.CreateBucketIfAbsent
	if strings.EqualFold(x.Headers.Get(lockEnabledHeader), "true") {
		create = x.catalog.CreateLockedBucket
	}
	// S3 reports a bucket that exists in every region but us-east-1.
	if isCreated, err := create(x.ctx, &x.caller, x.bucket); err != nil || isCreated || x.server.options.Region == defaultRegion {
		return err
	}
	return codeBucketExists.newError("the bucket already exists")
}

// hasBucketConfiguration may consume a byte of a body without a length, which readXML refuses anyway.
func (x *exchange) hasBucketConfiguration() bool {
	size, err := x.getContentSize()
	if err != nil && x.catalog.IsRoot(&x.caller) { // No other caller creates a bucket, or may make the node wait.
		size, _ = io.CopyN(io.Discard, x.request.Body, 1)
	}
	return size > 0
}

func (x *exchange) headBucket() error {
	x.addHeader("x-amz-bucket-region", x.server.options.Region)
	return x.catalog.HeadBucket(x.ctx, &x.caller, x.bucket)
}

func (x *exchange) deleteBucket() error {
	return x.setNoContent(x.catalog.DeleteBucket(x.ctx, &x.caller, x.bucket))
}

func (x *exchange) getLocation() error {
	document := newXMLDocument("LocationConstraint")
	if region := x.server.options.Region; region != defaultRegion {
		document.appendEscaped(region)
	}
	x.setXML(document)
	return x.headBucket()
}

func (x *exchange) listBuckets() error {
	limit, err := x.getIntegerParameter("max-buckets", maxBucketPageSize)
	if err != nil || limit < 1 || limit > maxBucketPageSize {
		return codeInvalidArgument.newError("max-buckets must be from 1 to %d", maxBucketPageSize)
	}
	buckets, err := x.catalog.ListBuckets(x.ctx, &x.caller)
	if err != nil {
		return err
	}
	region, prefix, last := x.server.options.Region, x.Query.Get("prefix"), x.Query.Get("continuation-token")
	if filter := x.Query.Get("bucket-region"); filter != "" && filter != region {
		buckets = nil
	}
	document := newXMLDocument("ListAllMyBucketsResult")
	document.addOwner("Owner")
	document.openElement("Buckets")
	token := ""
	for _, bucket := range buckets {
		if bucket.Name <= last || !strings.HasPrefix(bucket.Name, prefix) {
			continue
		}
		if limit == 0 {
			token = last
			break
		}
		limit, last = limit-1, bucket.Name
		document.openElement("Bucket")
		document.addText("Name", bucket.Name)
		document.addTime("CreationDate", bucket.Created)
		document.addText("BucketRegion", region)
		document.closeElement("Bucket")
	}
	document.closeElement("Buckets")
	document.addOptionalText("ContinuationToken", token)
	document.addOptionalText("Prefix", prefix)
	x.setXML(document)
	return nil
}
