package store

import "plenum/internal/store/filesystem"

// bodySequenceName is the counter file with an upper bound of the sequence numbers of all body files.
const bodySequenceName = "BODY-SEQUENCE"

func (s *Store) getCounterFile(path string) filesystem.CounterFile {
	return filesystem.CounterFile{FS: s.options.FS, Path: path, Salt: s.identity.Salt}
}

func (s *Store) saveSequenceLimit(limit uint32) error {
	file := s.getCounterFile(s.directory.GetPath(bodySequenceName))
	err := s.directory.WriteWithSpare(func() error { return file.Write(uint64(limit)) })
	s.lifecycle.LogFailure("saving "+bodySequenceName, err)
	return err
}

// restoreSequenceLimit keeps new body files from taking the names of deleted ones. Its error is transient.
func (s *Store) restoreSequenceLimit() error {
	limit, err := s.getCounterFile(s.directory.GetPath(bodySequenceName)).Read()
	if filesystem.IsTransient(err) {
		return err
	}
	s.lifecycle.LogFailure("reading "+bodySequenceName, err)
	position := s.index.GetOverview().Position
	if isNewStore := limit == 0 && position.Commit == 0; !isNewStore {
		s.bodies.RestoreSequenceLimit(uint32(limit), position.History)
	}
	return nil
}
