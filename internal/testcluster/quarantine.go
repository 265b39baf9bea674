package testcluster

import (
	"bytes"
	"errors"
	"io/fs"
	"path"
	"slices"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/export"
)

// QuarantineDirectory is the quarantine on every node's file system.
const QuarantineDirectory = DataDirectory + "/quarantine"

// QuarantinedRecord is one line of a quarantine's manifests or record lists, with its content.
type QuarantinedRecord struct {
	// RecordEntry has only Kind, Name, Path and Size for a line of a manifest. Name is the record's key
	// without its first byte, and for an object BUCKET/KEY.
	export.RecordEntry
	// Object is the line of a manifest or a version list, or nil.
	Object *export.ManifestEntry
	Body   []byte
}

// ReadQuarantine returns what a power loss would leave of the node's quarantine, oldest batch first.
func (n *Node) ReadQuarantine() (records []QuarantinedRecord) {
	t, files := n.cluster.t, n.CopyDisk().files
	readOptionalFile := func(filePath string) []byte {
		data, err := readFile(files, filePath)
		if !errors.Is(err, fs.ErrNotExist) {
			require.NoError(t, err)
		}
		return data
	}
	batches, err := files.List(QuarantineDirectory)
	if !errors.Is(err, fs.ErrNotExist) {
		require.NoError(t, err)
	}
	slices.Sort(batches)
	for _, batch := range slices.DeleteFunc(batches, func(name string) bool { return name[0] == '.' }) {
		directory := path.Join(QuarantineDirectory, batch)
		addRecord := func(saved QuarantinedRecord) (err error) {
			if saved.Path != "" {
				saved.Body, err = readFile(files, path.Join(directory, saved.Path))
			}
			require.Len(t, saved.Body, int(saved.Size), "content of %q in batch %s", saved.Name, batch)
			records = append(records, saved)
			return err
		}
		manifest := bytes.NewReader(readOptionalFile(path.Join(directory, export.ManifestName)))
		require.NoError(t, export.ReadList(manifest, func(entry *export.ManifestEntry, invalid *export.LineError) error {
			require.Nil(t, invalid)
			described := export.RecordEntry{Kind: catalog.KindObject, Name: entry.Bucket + "/" + entry.Key, Path: entry.Path, Size: entry.Size}
			return addRecord(QuarantinedRecord{RecordEntry: described, Object: entry})
		}))
		versionList := bytes.NewReader(readOptionalFile(path.Join(directory, export.VersionListName)))
		require.NoError(t, export.ReadList(versionList, func(entry *export.VersionEntry, invalid *export.LineError) error {
			require.Nil(t, invalid)
			name := entry.Bucket + "/" + entry.Key + "?versionId=" + entry.VersionID
			described := export.RecordEntry{Kind: catalog.KindVersion, Name: name, Path: entry.Path, Size: entry.Size}
			return addRecord(QuarantinedRecord{RecordEntry: described, Object: &entry.ManifestEntry})
		}))
		recordList := bytes.NewReader(readOptionalFile(path.Join(directory, export.RecordListName)))
		require.NoError(t, export.ReadList(recordList, func(entry *export.RecordEntry, invalid *export.LineError) error {
			require.Nil(t, invalid)
			return addRecord(QuarantinedRecord{RecordEntry: *entry})
		}))
	}
	return records
}
