package backuptest

import (
	"context"
	"errors"
	"io"

	"plenum/internal/backup/archive"
	"plenum/internal/backup/restore"
	"plenum/internal/backup/target"
	"plenum/internal/catalog"
)

// RestoredObject has either its content or the error of reading that.
type RestoredObject struct {
	*catalog.Object
	Content []byte
	Err     error
	// Earlier has the noncurrent versions of the key, oldest first.
	Earlier []RestoredObject
}

// Restored is one checkpoint as a restore sees it.
type Restored struct {
	*restore.Plan
	// Objects is indexed by BUCKET/KEY.
	Objects map[string]RestoredObject
	// Markers has the keys whose newest version is a delete marker.
	Markers map[string]RestoredObject
}

// OpenCatalog opens the backup in store.
func OpenCatalog(ctx context.Context, store target.Store) (*archive.Catalog, error) {
	opened, err := archive.Open(ctx, store)
	if err != nil {
		return nil, err
	}
	return opened.LoadCatalog(ctx)
}

// RestoreToMemory reads the objects of checkpoint that filter selects.
func RestoreToMemory(ctx context.Context, files *archive.Catalog, checkpoint archive.Header, filter archive.Filter) (_ *Restored, err error) {
	workspace, err := restore.NewMemoryWorkspace()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, workspace.Close()) }()
	restored := &Restored{Objects: map[string]RestoredObject{}, Markers: map[string]RestoredObject{}}
	if restored.Plan, err = restore.NewPlan(ctx, files, checkpoint, filter, workspace); err != nil {
		return nil, err
	}
	return restored, restored.Walk(ctx, func(_ context.Context, walk func(func(restore.Object) error) error) error {
		return walk(func(object restore.Object) error {
			if name := object.Bucket + "/" + object.Stored.Key; object.Stored.IsDeleteMarker {
				restored.Markers[name] = readObject(object)
			} else {
				restored.Objects[name] = readObject(object)
			}
			return nil
		})
	})
}

func readObject(object restore.Object) RestoredObject {
	defer object.Content.Close()
	result := RestoredObject{Object: object.Stored}
	body, err := object.Content.OpenRange(0, object.Stored.Size)
	if result.Err = err; err == nil {
		result.Content, result.Err = io.ReadAll(body)
	}
	for _, earlier := range object.Earlier {
		result.Earlier = append(result.Earlier, readObject(earlier))
	}
	return result
}
