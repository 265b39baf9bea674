package s3

import (
	"slices"

	"plenum/internal/catalog"
)

const (
	ownerPermission = "FULL_CONTROL"
	objectOwnership = "BucketOwnerEnforced"
)

// ownerCannedACLs give nothing to anyone but the one owner of all buckets and objects.
var ownerCannedACLs = []string{"private", "bucket-owner-full-control", "bucket-owner-read"}

var errOtherACL = codeNotImplemented.newError("the only ACL that is implemented gives %s to the owner %q; "+
	"grant access with an access key or a bucket policy", ownerPermission, ownerName)

// getBucketACL answers as S3 does for a bucket whose ACLs are disabled: the owner has full control.
func (x *exchange) getBucketACL() error {
	x.setOwnerACL()
	return x.catalog.HeadBucket(x.ctx, &x.caller, x.bucket)
}

func (x *exchange) getObjectACL() error {
	x.setOwnerACL()
	_, _, err := x.catalog.GetVersion(x.ctx, &x.caller, x.getSource(nil))
	return err
}

func (x *exchange) setOwnerACL() {
	document := newXMLDocument("AccessControlPolicy")
	document.addOwner("Owner")
	document.openElement("AccessControlList")
	document.openElement("Grant")
	document.openElement(`Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type="CanonicalUser"`)
	document.addText("ID", ownerName)
	document.addText("DisplayName", ownerName)
	document.closeElement("Grantee")
	document.addText("Permission", ownerPermission)
	document.closeElement("Grant")
	document.closeElement("AccessControlList")
	x.setXML(document)
}

// putBucketACL changes nothing.
func (x *exchange) putBucketACL() error { return x.requireOwnerACL(catalog.ActionConfigure) }

// putObjectACL changes nothing. Clients write the ACL of a source to its copy.
func (x *exchange) putObjectACL() error {
	if err := x.requireOwnerACL(catalog.ActionWrite); err != nil {
		return err
	}
	return x.catalog.CheckObjectExists(x.ctx, &x.caller, x.getSource(nil))
}

// requireOwnerACL authorizes action, and returns nil if the headers or the body name the ACL of setOwnerACL and no other.
func (x *exchange) requireOwnerACL(action catalog.Action) error {
	cannedACL := x.Headers.Get("x-amz-acl")
	if cannedACL != "" && !slices.Contains(ownerCannedACLs, cannedACL) {
		return errOtherACL
	}
	if !x.hasBody() {
		// validateHeader accepts only the owner as a grantee.
		if cannedACL == "" && x.Headers.Get("x-amz-grant-full-control") == "" {
			return errOtherACL
		}
		return x.catalog.Authorize(x.ctx, &x.caller, x.bucket, x.key, action)
	}
	type user struct{ ID, DisplayName string }
	var request struct {
		Owner             *user
		AccessControlList struct {
			Grant []struct {
				Grantee    user
				Permission string
			}
		}
	}
	if err := x.readXML(action, maxXMLBytes, "AccessControlPolicy", &request); err != nil {
		return err
	}
	hasFullControl := false
	for _, grant := range request.AccessControlList.Grant {
		if grant.Grantee.ID != ownerName {
			return errOtherACL
		}
		hasFullControl = hasFullControl || grant.Permission == ownerPermission
	}
	if !hasFullControl || request.Owner != nil && request.Owner.ID != ownerName {
		return errOtherACL
	}
	return nil
}

// hasBody reports whether the request declares a body, with or without its length.
func (x *exchange) hasBody() bool {
	size, _ := x.getContentSize()
	return size > 0 || x.Headers.Has("transfer-encoding")
}

// getOwnership tells clients that ACLs are disabled.
func (x *exchange) getOwnership() error {
	document := newXMLDocument("OwnershipControls")
	document.openElement("Rule")
	document.addText("ObjectOwnership", objectOwnership)
	document.closeElement("Rule")
	x.setXML(document)
	return x.catalog.HeadBucket(x.ctx, &x.caller, x.bucket)
}

// putOwnership accepts only the result of getOwnership.
func (x *exchange) putOwnership() error {
	var request struct {
		Rule struct{ ObjectOwnership string }
	}
	if err := x.readXML(catalog.ActionConfigure, maxXMLBytes, "OwnershipControls", &request); err != nil {
		return err
	}
	if ownership := request.Rule.ObjectOwnership; ownership != objectOwnership {
		return codeNotImplemented.newError("ObjectOwnership is %.100q, and only %s is implemented", ownership, objectOwnership)
	}
	return nil
}
