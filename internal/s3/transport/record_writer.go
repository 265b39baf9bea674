package transport

import (
	"io"
	"sync"

	"plenum/internal/recycle"
)

// recordWriter is below TLS, which writes each record of 16 KiB separately. It joins records into one system call.
type recordWriter struct {
	tcp io.WriteCloser
	// mutex is also held during a write to tcp, so that an alert or key update cannot overtake earlier records.
	mutex sync.Mutex
	// batch is nil, except between beginBatch and sendBatch.
	batch *[]byte
}

func (w *recordWriter) Write(record []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.batch == nil {
		return w.tcp.Write(record)
	}
	*w.batch = append(*w.batch, record...)
	return len(record), nil
}

func (w *recordWriter) beginBatch(plaintextBytes int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.batch = recycle.GetBuffer(plaintextBytes)
	*w.batch = (*w.batch)[:0]
}

// sendBatch closes tcp after an error, because TLS has counted the records as sent.
func (w *recordWriter) sendBatch() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, err := w.tcp.Write(*w.batch)
	recycle.PutBuffer(w.batch)
	w.batch = nil
	if err != nil {
		w.tcp.Close()
	}
	return err
}

// abortWrite closes tcp if a write is in progress.
func (w *recordWriter) abortWrite() {
	if w.mutex.TryLock() {
		w.mutex.Unlock()
	} else {
		w.tcp.Close()
	}
}
