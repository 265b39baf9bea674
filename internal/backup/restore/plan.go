package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"plenum/internal/backup/archive"
	"plenum/internal/catalog"
	"plenum/internal/export"
	"plenum/internal/importer"
	"plenum/internal/record"
)

// Plan is the selected objects of one checkpoint.
type Plan struct {
	Checkpoint archive.Header
	Buckets    []catalog.StoredBucket
	Selected   importer.Amount
	// Losses name what the checkpoint lacks: objects that the cluster could not supply, and lost parts of its manifest.
	Losses []error

	// bucketsWithHistory has the buckets whose noncurrent versions are selected.
	bucketsWithHistory map[string]bool

	files     *archive.Catalog
	filter    archive.Filter
	workspace *Workspace
}

// NewPlan reads the entries of checkpoint that filter selects into workspace, which must be empty.
func NewPlan(ctx context.Context, files *archive.Catalog, checkpoint archive.Header, filter archive.Filter, workspace *Workspace) (*Plan, error) {
	p := &Plan{Checkpoint: checkpoint, bucketsWithHistory: map[string]bool{}, files: files, filter: filter, workspace: workspace}
	err := files.Replay(ctx, checkpoint.Number, archive.Visitor{
		NeedsRange: filter.MaySelectRange,
		Apply:      p.applyEntries,
		ReportLoss: func(loss *archive.PartError) error {
			p.Losses = append(p.Losses, loss)
			return nil
		},
	})
	if err := errors.Join(err, workspace.flushBatch(0)); err != nil {
		return nil, err
	} else if err := p.findUnreadableKeys(ctx); err != nil {
		return nil, err
	} else if p.Buckets, err = catalog.ListStoredBuckets(workspace); err != nil {
		return nil, err
	}
	return p, p.planObjects(ctx)
}

func (p *Plan) applyEntries(entries []archive.Entry) error {
	for index := range entries {
		if p.filter.Selects(entries[index].Key) {
			if err := p.workspace.applyEntry(&entries[index]); err != nil {
				return err
			}
		}
	}
	return p.workspace.flushBatch(batchBytes)
}

func (p *Plan) findUnreadableKeys(ctx context.Context) error {
	if p.Checkpoint.UnreadableCount == 0 {
		return nil
	}
	segment, err := p.files.ReadSegment(ctx, p.Checkpoint.Number)
	if err != nil {
		return err
	}
	for _, key := range segment.UnreadableKeys {
		if kind, name := catalog.DescribeRecordKey(key); p.filter.Selects(key) {
			p.Losses = append(p.Losses, fmt.Errorf("%s %q: the cluster could not supply its newest version, so the checkpoint has an earlier one or none", kind, name))
		}
	}
	return nil
}

func (p *Plan) planObjects(ctx context.Context) error {
	isMatched, isListed := map[export.Selection]bool{}, map[string]bool{}
	markMatches := func(bucket, key string) {
		for _, selection := range p.filter.Include {
			isMatched[selection] = isMatched[selection] || selection.Includes(bucket, key)
		}
	}
	for _, bucket := range p.Buckets {
		isListed[bucket.Name] = true
		markMatches(bucket.Name, "")
	}
	addObject := func(bucket string, object *catalog.Object) {
		// An object can be newer than the checkpoint, and its bucket with it.
		if !isListed[bucket] {
			isListed[bucket], p.Buckets = true, append(p.Buckets, catalog.StoredBucket{Bucket: catalog.Bucket{Name: bucket}})
		}
		markMatches(bucket, object.Key)
		p.Selected.Count, p.Selected.Bytes = p.Selected.Count+1, p.Selected.Bytes+object.Size
	}
	if err := p.planHistories(ctx, addObject); err != nil {
		return err
	}
	_, err := catalog.WalkStoredObjects(p.workspace, "", "", func(bucket string, object *catalog.Object, stored *record.Record) error {
		if hasHistory, err := p.hasHistory(bucket, stored.Key); hasHistory || err != nil {
			return err
		}
		addObject(bucket, object)
		return errors.Join(p.workspace.addToPlan(p.workspace.scanned), ctx.Err())
	})
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(p.filter.Include, func(selection export.Selection) bool { return !isMatched[selection] }); index >= 0 {
		return errors.Join(append(p.Losses, fmt.Errorf("--include %q selects no object in the checkpoint of %s; plenum backup list shows the others",
			p.filter.Include[index], archive.FormatTime(p.Checkpoint.Time)))...)
	}
	return nil
}

// Object is one object of a checkpoint, or the delete marker that is the newest version of its key.
type Object struct {
	Bucket  string
	Stored  *catalog.Object
	Content *Content
	// Earlier has the noncurrent versions of the key, oldest first.
	Earlier []Object
}

// Walk calls run, whose walk visits each object, and must close its content. run must stop when its context ends.
func (p *Plan) Walk(ctx context.Context, run func(ctx context.Context, walk func(visit func(Object) error) error) error) error {
	reader := newPackReader(ctx, p.files.Archive)
	return reader.finish(run(reader.ctx, func(visit func(Object) error) error {
		err := reader.walkPlan(p.workspace, func(content *Content) error {
			bucket, stored, err := catalog.ReadStoredObject(p.workspace, &content.Record)
			if err != nil {
				return err
			}
			return visit(Object{Bucket: bucket, Stored: stored, Content: content})
		})
		if err != nil {
			return err
		}
		return p.walkHistories(reader, visit)
	}))
}

func (o *Object) convert() (converted importer.Object, _ error) {
	entry, err := export.NewManifestEntry(o.Bucket+"/"+o.Stored.Key, o.Bucket, o.Stored)
	converted = importer.Object{Entry: &entry, Open: func() (importer.Content, error) { return o.Content, nil }}
	for index := 0; index < len(o.Earlier) && err == nil; index++ {
		var earlier importer.Object
		earlier, err = o.Earlier[index].convert()
		converted.Earlier = append(converted.Earlier, earlier)
	}
	return converted, err
}

// Upload restores the plan through destination.
func (p *Plan) Upload(ctx context.Context, destination *importer.Importer) error {
	source := &importer.Source{Buckets: map[string]*export.BucketEntry{}, Selected: p.Selected, HasVersions: p.bucketsWithHistory}
	for _, bucket := range p.Buckets {
		source.Buckets[bucket.Name] = new(export.NewBucketEntry(bucket))
	}
	return p.Walk(ctx, func(ctx context.Context, walk func(func(Object) error) error) error {
		source.Walk = func(start func(importer.Object) error) error {
			return walk(func(object Object) error {
				converted, err := object.convert()
				if err != nil {
					return err
				}
				return start(converted)
			})
		}
		return destination.Run(ctx, source)
	})
}
