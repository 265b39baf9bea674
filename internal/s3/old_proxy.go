package s3

// IsBehindOldProxy reports whether the HAProxy configuration of earlier releases is checking the health of this server.
func (s *Server) IsBehindOldProxy() bool { return s.transport.IsBehindOldProxy() }
