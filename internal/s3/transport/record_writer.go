package transport

import (
	"bufio"
	"cmp"
	"io"
	"sync"

	"plenum/internal/recycle"
)

// maxRecordBytes is the most plaintext in one TLS record.
const maxRecordBytes = 16 << 10

// recordWriter is below TLS, which writes each record separately. It joins records into one system call.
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

// plaintextWriters fill whole records. Only a batch that is being encrypted has one.
var plaintextWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxRecordBytes) }}

// beginBatch returns a writer to encrypted, the TLS layer above w, that never waits for the client. sendBatch reports its errors.
func (w *recordWriter) beginBatch(encrypted io.Writer, expectedBytes int) *bufio.Writer {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.batch = recycle.GetBuffer(expectedBytes)
	*w.batch = (*w.batch)[:0]
	plaintext := plaintextWriters.Get().(*bufio.Writer)
	plaintext.Reset(encrypted)
	return plaintext
}

// sendBatch takes the result of beginBatch. It closes tcp after an error, because TLS has counted the records as sent.
func (w *recordWriter) sendBatch(plaintext *bufio.Writer) error {
	encryptionError := plaintext.Flush()
	plaintext.Reset(nil)
	plaintextWriters.Put(plaintext)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, err := w.tcp.Write(*w.batch)
	recycle.PutBuffer(w.batch)
	w.batch = nil
	if err = cmp.Or(encryptionError, err); err != nil {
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
