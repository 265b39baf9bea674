package s3

// getBucketACL answers as S3 does for a bucket whose ACLs are disabled: the owner has full control.
func (x *exchange) getBucketACL() error {
	x.setOwnerACL()
	return x.catalog.HeadBucket(x.ctx, &x.caller, x.bucket)
}

func (x *exchange) getObjectACL() error {
	x.setOwnerACL()
	_, _, err := x.catalog.GetObject(x.ctx, &x.caller, x.bucket, x.key, nil)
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
	document.addText("Permission", "FULL_CONTROL")
	document.closeElement("Grant")
	document.closeElement("AccessControlList")
	x.setXML(document)
}
