package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/scheduler"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/lifecycle"
	"plenum/internal/store/schema"
	"plenum/internal/wire"
)

// This file passes the damage that Verify has found to the next Open (journal/bug-verify-advises-start-for-bit-rot.md).

const (
	// FindingsName is the file of a data directory that has the result of Findings.Save.
	FindingsName = "VERIFY-FINDINGS"
	// maxFindingKeys bounds Findings.Keys.
	maxFindingKeys = 1 << 20
	// findingsStepBytes is how much of the log a findingsCheck reads between two pauses.
	findingsStepBytes = 4 << 20
)

// Findings says where Verify has found damage that the store has not recorded. A store reads those parts
// again before it marks or rebuilds anything, so findings that are outdated or corrupt do no harm.
type Findings struct {
	IsLogDamaged, IsIndexDamaged bool
	// Keys have damaged content. OmittedKeyCount more are left to the scrub.
	Keys            []string
	OmittedKeyCount int
}

// Code implements wire.Message.
func (f *Findings) Code(c *wire.Codec) {
	c.Flags(&f.IsLogDamaged, &f.IsIndexDamaged)
	wire.SliceFunc(c, &f.Keys, (*wire.Codec).String)
}

// IsEmpty reports whether a store has nothing to check.
func (f *Findings) IsEmpty() bool { return !f.IsLogDamaged && !f.IsIndexDamaged && len(f.Keys) == 0 }

func (f *Findings) addKey(key string) {
	if len(f.Keys) < maxFindingKeys {
		f.Keys = append(f.Keys, key)
	} else {
		f.OmittedKeyCount++
	}
}

// Save replaces the file FindingsName. It needs only the FS and Directory of options.
func (f *Findings) Save(options Options) error {
	files := cmp.Or(options.FS, vfs.Default)
	return filesystem.WriteFile(files, files.PathJoin(options.Directory, FindingsName), wire.Append(nil, f))
}

// findingsCheck reads what saved findings name, and removes each part that it has read.
type findingsCheck struct {
	store *Store
	Findings
}

// runFindingsCheck checks the saved findings of s, and then removes their file. After a restart it begins again.
func runFindingsCheck(s *Store) {
	c, path := findingsCheck{store: s}, s.directory.GetPath(FindingsName)
	data, err := s.directory.ReadFile(FindingsName)
	if errors.Is(err, fs.ErrNotExist) {
		return
	} else if err := cmp.Or(err, wire.Decode(data, &c.Findings)); err != nil {
		s.options.Logger.Warn("ignoring the findings of plenum verify", "path", path, "error", err)
		return
	}
	for {
		job := &s.counters.jobs.findingsCheck
		err := job.RunStep(func() error { return c.checkAll(lifecycle.WithJob(s.running, job)) })
		if s.lifecycle.LogFailure("checking the findings of plenum verify", err); c.IsEmpty() {
			break
		} else if s.lifecycle.Sleep(s.running, s.options.CheckInterval) != nil {
			return
		}
	}
	s.options.Logger.Info("the findings of plenum verify have been checked")
	s.lifecycle.LogFailure("removing "+FindingsName, filesystem.RemoveFile(s.fs, path))
}

func (c *findingsCheck) checkAll(ctx context.Context) (failure error) {
	var remaining []string
	for _, key := range c.Keys {
		isChecked, err := c.checkKey(ctx, key)
		if failure = cmp.Or(failure, err); !isChecked {
			remaining = append(remaining, key)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		c.store.counters.jobs.findingsCheck.RecordProgress()
	}
	c.Keys = remaining
	if c.IsLogDamaged {
		err := c.checkLog(ctx)
		c.IsLogDamaged, failure = err != nil, cmp.Or(failure, err)
	}
	if c.IsIndexDamaged {
		err := c.checkIndex(ctx)
		c.IsIndexDamaged, failure = err != nil, cmp.Or(failure, err)
	}
	return failure
}

// checkKey reads the content of key as the scrub does. It must be repeated while a disk with that content is absent or stalled.
func (c *findingsCheck) checkKey(ctx context.Context, key string) (isChecked bool, err error) {
	e := new(schema.Entry)
	if err := c.store.index.GetEntry(key, e); err != nil || e.Damaged {
		return err == nil && e.HasDamageMark(), err
	}
	step := scrubStep{store: c.store, limit: math.MaxInt64}
	_, err = step.verifyContent(ctx, e)
	err = cmp.Or(err, step.readError)
	return err == nil && !step.hasSkipped, err
}

func (c *findingsCheck) checkLog(ctx context.Context) error {
	step := scrubStep{store: c.store}
	for step.beginLogScrub(); !step.IsComplete(); {
		started, startBytes := time.Now(), step.PassBytes
		step.limit = startBytes + findingsStepBytes
		if err := step.verifyFrames(ctx); err != nil {
			return err
		}
		if err := c.finishStep(ctx, started, scheduler.Cost{Bytes: step.PassBytes - startBytes}); err != nil {
			return err
		}
	}
	return step.readError
}

// checkIndex reads every block of the index and audits its entries. Either requests a rebuild if it fails.
func (c *findingsCheck) checkIndex(ctx context.Context) error {
	keyCount, started := 0, time.Now()
	visit := func() error {
		if keyCount++; keyCount%maxDecisionBatch != 0 {
			return nil
		}
		defer func() { started = time.Now() }()
		return c.finishStep(ctx, started, scheduler.Cost{Records: maxDecisionBatch})
	}
	if err := c.store.index.ReadAllKeys(visit); err != nil {
		return fmt.Errorf("read the index: %w", err)
	}
	return c.store.index.Audit(ctx, visit)
}

func (c *findingsCheck) finishStep(ctx context.Context, started time.Time, cost scheduler.Cost) error {
	c.store.counters.jobs.findingsCheck.RecordProgress()
	return c.store.pace(ctx, started, cost)
}
