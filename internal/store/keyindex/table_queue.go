package keyindex

// tableWritebackBytes is Pebble's BytesPerSync, so its own writeback, which trails by 1 MiB, finds no dirty page.
const tableWritebackBytes = 512 << 10

// queuedTable is a table that reaches its disk behind the tile reads, unless commits would soon wait for it. All
// members flush at about the same time, so no choice among the copies avoids a flush (journal/scheduler.md).
type queuedTable struct {
	*guardedFile
	// The writeback from start to end has not begun.
	start, end int64
}

func (f *queuedTable) Write(data []byte) (int, error) {
	count, err := f.guardedFile.Write(data)
	f.end += int64(count)
	if err == nil && f.end-f.start >= tableWritebackBytes {
		err = f.writeBack()
	}
	return count, err
}

func (f *queuedTable) SyncData() error {
	if err := f.writeBack(); err != nil {
		return err
	}
	return f.guardedFile.SyncData()
}

func (f *queuedTable) writeBack() (err error) {
	x := f.fs.index
	if x.jobs.level0WaiterCount.Load() == 0 && (f.category != flushWriteCategory || !x.jobs.isNextFlushNear.Load()) {
		err = f.runSync(func() error { return x.options.WriteBack(f.File, f.start, f.end) })
	}
	f.start = f.end
	return err
}
