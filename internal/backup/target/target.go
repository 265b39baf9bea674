// Package target stores the immutable files of a backup, in a directory or in a bucket of any S3 store.
package target

import (
	"context"
	"fmt"
	"strings"
)

// Store holds files by slash-separated name. A file is absent or complete, and never changes.
// It is safe for concurrent use.
type Store interface {
	// Create returns once the file is durable. It fails with fs.ErrExist if name is taken, possibly by its own earlier attempt.
	Create(ctx context.Context, name string, data []byte) error
	// Read returns the whole file. It and ReadAt fail with fs.ErrNotExist if there is none.
	Read(ctx context.Context, name string) ([]byte, error)
	// ReadAt fills output from offset on, and returns fewer bytes only if the file ends earlier.
	ReadAt(ctx context.Context, name string, output []byte, offset int64) (int, error)
	// List visits the files below directory whose names are above after, in ascending order. directory is empty or ends with a slash.
	List(ctx context.Context, directory, after string, visit func(name string, size int64) error) error
	// Delete succeeds also if the file is absent.
	Delete(ctx context.Context, name string) error
	Close() error
	// String returns the location, for messages.
	String() string
}

// Options apply to Open.
type Options struct {
	// S3 is needed for an s3:// location.
	S3 S3Options
	// IsWriter creates a missing directory, and removes what interrupted writes have left in it.
	IsWriter bool
}

// Open returns the store at location, which is a directory or s3://BUCKET[/PREFIX].
func Open(location string, options Options) (Store, error) {
	if path, isS3 := strings.CutPrefix(location, s3Scheme); isS3 {
		return openS3(path, options.S3)
	} else if location == "" || strings.Contains(location, "://") {
		return nil, fmt.Errorf("the target is %q, expected a directory or s3://BUCKET[/PREFIX]", location)
	}
	return openDirectory(location, options.IsWriter)
}
