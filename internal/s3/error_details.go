package s3

import (
	"errors"
	"strconv"
	"time"

	"plenum/internal/catalog"
	"plenum/internal/sigv4"
)

func (x *exchange) addRegionHeader() { x.setHeader("x-amz-bucket-region", x.server.options.Region) }

// addRequestDetails adds the elements with which Amazon S3 names the subject of the error with that code.
func (x *exchange) addRequestDetails(document *xmlDocument, code string, err error) {
	// The error of a copy may concern its source, and a share does not reveal its bucket or prefix.
	mayNameSubject := !routes[x.operation].isCopy && !x.isShare
	switch code {
	case "NoSuchKey":
		if mayNameSubject {
			document.addText("Key", x.key)
		}
	case "NoSuchVersion":
		if mayNameSubject {
			document.addText("Key", x.key)
			document.addText("VersionId", x.version.String())
		}
	case "NoSuchBucket", "BucketNotEmpty", "BucketAlreadyOwnedByYou", "InvalidBucketName",
		"NoSuchBucketPolicy", "NoSuchCORSConfiguration", "NoSuchLifecycleConfiguration":
		if mayNameSubject {
			document.addText("BucketName", x.bucket)
		}
	case "NoSuchUpload", "InvalidPart", "InvalidPartOrder":
		document.addText("UploadId", x.Query.Get("uploadId"))
	case "InvalidAccessKeyId", "SignatureDoesNotMatch":
		document.addOptionalText("AWSAccessKeyId", x.authorization.AccessKeyID)
	case "RequestTimeTooSkewed":
		document.addText("ServerTime", x.startTime.UTC().Format(time.RFC3339))
		document.addText("MaxAllowedSkewMilliseconds", strconv.FormatInt(sigv4.MaxClockSkew.Milliseconds(), 10))
	case "MethodNotAllowed":
		document.addText("Method", x.Method)
	}
	if errors.Is(err, catalog.ErrPreconditionFailed) {
		// s3fs raises FileExistsError only with this element.
		document.addText("Condition", x.getWriteConditionName())
	}
}
