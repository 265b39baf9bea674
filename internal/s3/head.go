package s3

import (
	"errors"

	"plenum/internal/catalog"
)

// headObject is getObject, but answers 404 for the name of a directory above the caller's prefix.
func (x *exchange) headObject() error {
	err := x.getObject()
	if errors.Is(err, catalog.ErrAccessDenied) {
		if result := x.catalog.CheckGrantParent(x.ctx, &x.caller, x.bucket, x.key); !errors.Is(result, catalog.ErrAccessDenied) {
			return result
		}
	}
	return err
}
