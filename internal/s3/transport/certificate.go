package transport

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const certificateReloadInterval = time.Second

// newTLSConfig returns a configuration that reads the files again during a
// handshake, at most once per certificateReloadInterval. While the files are
// invalid, as between the replacement of one and of the other, it keeps the
// last valid pair.
func newTLSConfig(certificateFile, keyFile string, logger *slog.Logger) (*tls.Config, error) {
	var current atomic.Pointer[tls.Certificate]
	loadCertificate := func() error {
		certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
		if err != nil {
			return fmt.Errorf("load the TLS certificate %q and key %q: %w", certificateFile, keyFile, err)
		}
		current.Store(&certificate)
		return nil
	}
	reload := &rate.Sometimes{Interval: certificateReloadInterval}
	getCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		reload.Do(func() {
			if err := loadCertificate(); err != nil {
				logger.Warn("keeping the previous TLS certificate", "error", err)
			}
		})
		return current.Load(), nil
	}
	return &tls.Config{GetCertificate: getCertificate, NextProtos: []string{protocolHTTP2, "http/1.1"}}, loadCertificate()
}
