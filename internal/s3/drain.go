package s3

import "time"

// ShutdownAfterTransfers is Shutdown with a timeout that starts again if an upload or a download has advanced within it.
func (s *Server) ShutdownAfterTransfers(timeout time.Duration) error {
	ctx, cancel := s.transport.WatchTransfers(timeout)
	defer cancel()
	return s.Shutdown(ctx)
}
