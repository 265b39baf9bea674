package clients_test

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/internal/config"
	"plenum/internal/node"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/test/harness"
)

// checkpointTime exceeds the time after which the peers recognize an earlier copy of a disk.
const checkpointTime = 5 * time.Second

func readProcedure(t *testing.T, heading string) []snippet {
	return readSnippets(t, "operations.md", heading)
}

func (s snippet) withHistoryID(id string) snippet {
	s.code = strings.Replace(s.code, "history join ID", "history join "+id, 1)
	return s
}

// returnToBackup follows the manual on stopped nodes, and returns the output of the reset on the first and the new history ID.
func (d *deployment) returnToBackup(t *testing.T, backupDirectory string) (output, historyID string) {
	procedure := readProcedure(t, "The whole cluster must return to a backup")
	output = d.runProcedure(t, d.Nodes[0], backupDirectory, procedure[0])
	match := regexp.MustCompile(`plenum history join (\w+)\n$`).FindStringSubmatch(output)
	require.NotNil(t, match, output)
	for _, node := range d.Nodes[1:] {
		d.runProcedure(t, node, backupDirectory, procedure[1].withHistoryID(match[1]))
	}
	return output, match[1]
}

// waitForVerdict returns the first status of node that satisfies condition.
func (d *deployment) waitForVerdict(node *harness.Node, description string, condition func(*admin.Status) bool) (status *admin.Status) {
	d.WaitUntil(description, func() bool {
		var err error
		status, err = node.TryGetStatus()
		return err == nil && condition(status)
	})
	return status
}

func (d *deployment) waitForNextCommand(node *harness.Node, command string) *admin.Status {
	return d.waitForVerdict(node, "the status asks for "+command, func(status *admin.Status) bool {
		return status.NextCommand != nil && status.NextCommand.Command == command
	})
}

func formatStatus(t *testing.T, status *admin.Status) string {
	var text strings.Builder
	require.NoError(t, status.WriteText(&text))
	return text.String()
}

func TestDeletedObjectReturnsFromABackupWithItsAttributes(t *testing.T) {
	t.Parallel()
	d := newDeploymentWithBodyDisk(t)
	bucket, backupDirectory, content := d.createBucket(t, "tiles"), t.TempDir(), generateContent(1, 300_000)
	key := new("run-1/deleted")
	original, err := bucket.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: &bucket.Name, Key: key, Body: strings.NewReader(string(content)), ChecksumAlgorithm: "SHA256",
		ContentType: new("image/png"), ContentEncoding: new("gzip"), Metadata: map[string]string{"rig": "3"}, Tagging: new("stain=DAPI"),
	})
	require.NoError(t, err)
	require.NoError(t, bucket.Put(t.Context(), "run-1/overwritten", content))
	require.NoError(t, bucket.Put(t.Context(), "run-2/deleted", content))
	d.WaitUntilConverged()
	d.runProcedure(t, d.Nodes[0], backupDirectory, readProcedure(t, "Back up a node")[0])
	d.WaitUntilVoting()
	require.NoError(t, bucket.Delete(t.Context(), *key))
	require.NoError(t, bucket.Delete(t.Context(), "run-2/deleted"))
	require.NoError(t, bucket.Put(t.Context(), "run-1/overwritten", []byte("newer")))

	// The export needs only the backup.
	source := d.Nodes[0]
	source.Kill()
	require.NoError(t, os.Rename(filepath.Join(source.Directory, "srv"), filepath.Join(source.Directory, "unmounted")))
	running := &deployment{Cluster: &harness.Cluster{Nodes: d.Nodes[1:]}}
	output := running.runProcedure(t, source, backupDirectory, readProcedure(t, "Objects were deleted or overwritten by mistake")[0])
	require.Contains(t, output, `Kept "tiles/run-1/overwritten"`)

	bucket = d.Nodes[1].OpenBucket("tiles")
	require.Equal(t, []string{*key, "run-1/overwritten"}, listKeys(t, bucket, ""))
	requireObject(t, bucket, *key, content)
	requireObject(t, bucket, "run-1/overwritten", []byte("newer"))
	head, err := bucket.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &bucket.Name, Key: key, ChecksumMode: "ENABLED"})
	require.NoError(t, err)
	require.Equal(t, []string{*original.ETag, *original.ChecksumSHA256, "image/png", "gzip", "3"},
		[]string{*head.ETag, aws.ToString(head.ChecksumSHA256), *head.ContentType, aws.ToString(head.ContentEncoding), head.Metadata["rig"]})
	tags, err := bucket.GetObjectTagging(t.Context(), &s3.GetObjectTaggingInput{Bucket: &bucket.Name, Key: key})
	require.NoError(t, err)
	require.Equal(t, "DAPI", *tags.TagSet[0].Value)
}

func TestClusterReturnsToABackupAndKeepsTheLaterWritesInItsQuarantines(t *testing.T) {
	t.Parallel()
	d := newDeploymentWithBodyDisk(t)
	bucket, backupDirectory, laterBackupDirectory := d.createBucket(t, "tiles"), t.TempDir(), t.TempDir()
	older, later, kept := generateContent(1, 300_000), generateContent(2, 9<<20), generateContent(3, 4<<20)
	for key, content := range map[string][]byte{"deleted": older, "kept": kept, "overwritten": older} {
		require.NoError(t, bucket.Put(t.Context(), key, content))
	}
	revoked := d.createAccessKey(t, "--read", "tiles")
	d.WaitUntilConverged()
	d.runProcedure(t, d.Nodes[0], backupDirectory, readProcedure(t, "Back up a node")[0])
	d.WaitUntilVoting()
	require.NoError(t, d.Nodes[0].NewCommand("key", "revoke", revoked.ID).Run())
	require.NoError(t, bucket.Delete(t.Context(), "deleted"))
	for _, key := range []string{"overwritten", "run-1/later", "run-2/later"} {
		require.NoError(t, bucket.Put(t.Context(), key, later))
	}
	d.WaitUntilConverged()
	late := d.Nodes[2]
	d.runProcedure(t, late, laterBackupDirectory, readProcedure(t, "Back up a node")[0])
	d.WaitUntilConverged()

	for _, node := range d.Nodes {
		require.NoError(t, node.Stop(syscall.SIGTERM))
	}
	output, historyID := d.returnToBackup(t, backupDirectory)
	require.Regexp(t, "(?s)valid again.*"+revoked.ID+".*"+historyID, output)
	for _, node := range d.WaitUntilConverged()[1:] {
		require.Less(t, node.Repair.Counters.BytesPulled, int64(len(kept)), "%s has copied an object that it had", node.Name)
	}
	requireBackupContent := func(addedKeys ...string) {
		for _, node := range d.Nodes {
			require.Equal(t, append([]string{"deleted", "kept", "overwritten"}, addedKeys...), listKeys(t, node.OpenBucket("tiles"), ""))
			requireObject(t, node.OpenBucket("tiles"), "overwritten", older)
		}
	}
	requireBackupContent()

	// A backup of the discarded history is refused until it joins, and the others keep serving.
	d.runProcedure(t, late, laterBackupDirectory, readProcedure(t, "One node must return to its backup")[0])
	for _, node := range d.Nodes {
		require.Equal(t, []string{late.Config.Name}, d.waitForNextCommand(node, "plenum history join "+historyID).NextCommand.Nodes)
	}
	require.Equal(t, http.StatusNotFound, bucket.Get(t.Context(), "run-1/later").Status)
	require.Equal(t, http.StatusServiceUnavailable, late.OpenBucket("tiles").Get(t.Context(), "run-1/later").Status)
	d.runProcedure(t, late, laterBackupDirectory, readProcedure(t, "Status reports a conflict")[0].withHistoryID(historyID))
	d.WaitUntilConverged()
	requireBackupContent()

	procedure := readProcedure(t, "Status names a quarantine")
	for _, node := range d.Nodes[1:] {
		location := node.Config.Name + ":" + filepath.Join(node.GetDataDirectory(), "quarantine")
		d.waitForVerdict(d.Nodes[0], "the status names "+location, func(status *admin.Status) bool {
			return strings.Contains(formatStatus(t, status), location)
		})
		output := d.runProcedure(t, node, backupDirectory, procedure[0])
		require.Contains(t, output, `Would create "tiles/run-2/later"`)
		require.Contains(t, output, `Kept "tiles/overwritten"`)
		d.runProcedure(t, node, backupDirectory, procedure[1])
	}
	requireBackupContent("run-1/later")
	requireObject(t, bucket, "run-1/later", later)
	d.waitForVerdict(late, "no quarantine is named", func(status *admin.Status) bool { return !strings.Contains(formatStatus(t, status), "Quarantine") })
}

func TestLostMajorityServesOnlyOnceTheLossIsAccepted(t *testing.T) {
	t.Parallel()
	d := newDeploymentWithBodyDisk(t)
	bucket, content := d.createBucket(t, "tiles"), generateContent(1, 300_000)
	require.NoError(t, bucket.Put(t.Context(), "tile", content))
	d.WaitUntilConverged()
	for _, node := range d.Nodes[:2] {
		node.Kill()
		node.RemoveWitness()
	}
	replacement := readProcedure(t, "The data disk has failed")[0]
	replacement.code = regexp.MustCompile(`# Mount .*`).ReplaceAllString(replacement.code, "rm -rf /var/lib/plenum/data")
	for _, node := range d.Nodes[:2] {
		d.runProcedure(t, node, t.TempDir(), replacement)
	}
	for _, node := range d.Nodes {
		status := d.waitForNextCommand(node, "plenum vouch --accept-loss")
		require.Regexp(t, "^Possible data loss", status.Headline)
		require.Equal(t, http.StatusServiceUnavailable, node.OpenBucket("tiles").Get(t.Context(), "tile").Status)
	}
	output, err := d.Nodes[0].NewCommand("vouch").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "--accept-loss")

	d.runProcedure(t, d.Nodes[0], t.TempDir(), readProcedure(t, "Most disks are lost")[0])
	d.WaitUntilConverged()
	d.waitForVerdict(d.Nodes[0], "the data is safe", func(status *admin.Status) bool { return strings.HasPrefix(status.Safety, "Safe") })
	d.Nodes[2].Kill()
	requireObject(t, bucket, "tile", content)
}

// Node 1 is restored from before a write that only it and node 2 hold. Node 2 stays off, so the vouch is mistaken.
func TestWriteThatAMistakenVouchHidesReturnsFromTheQuarantine(t *testing.T) {
	t.Parallel()
	d := newDeploymentWithBodyDisk(t)
	bucket, backupDirectory, content := d.createBucket(t, "tiles"), t.TempDir(), generateContent(1, 300_000)
	d.WaitUntilConverged()
	outdated, restored, holder := d.Nodes[0], d.Nodes[1], d.Nodes[2]
	outdated.Kill()
	d.runProcedure(t, restored, backupDirectory, readProcedure(t, "Back up a node")[0])
	d.WaitUntilVoting()
	require.NoError(t, holder.OpenBucket("tiles").Put(t.Context(), "run-1/hidden", content))
	time.Sleep(checkpointTime)
	for _, node := range d.Nodes {
		node.Kill()
		node.RemoveWitness()
	}
	outdated.Start()
	d.runProcedure(t, restored, backupDirectory, readProcedure(t, "One node must return to its backup")[0])
	require.Contains(t, formatStatus(t, d.waitForNextCommand(outdated, "plenum vouch")), "only if you cannot start node-2")
	d.runProcedure(t, outdated, backupDirectory, readProcedure(t, "The power has failed")[0])
	d.WaitUntilVoting()
	require.NoError(t, bucket.Put(t.Context(), "after the vouch", content))

	holder.Start()
	status := d.waitForVerdict(outdated, "the vouched nodes stop and name both sides", func(status *admin.Status) bool {
		return !outdated.Probe("/-/voting") && !restored.Probe("/-/voting") && status.Nodes[outdated.Index].Repair.NextAction != ""
	})
	report := status.Nodes[outdated.Index].Repair
	require.Contains(t, report.PossibleDataLoss, holder.Config.Name)
	require.Empty(t, report.NextCommand)
	historyID := report.History
	require.Contains(t, formatStatus(t, status), "plenum history join "+historyID)
	d.runProcedure(t, holder, backupDirectory, readProcedure(t, "Status reports a conflict")[0].withHistoryID(historyID))
	d.WaitUntilConverged()
	d.runProcedure(t, holder, backupDirectory, readProcedure(t, "Status names a quarantine")[0])
	requireObject(t, bucket, "run-1/hidden", content)
	requireObject(t, bucket, "after the vouch", content)
}

// storeFailedOverwrite gives the stopped member a newer version of the object with recordKey, as a write that reached no other member would.
func storeFailedOverwrite(t *testing.T, member *harness.Node, recordKey string) {
	settings, err := config.Load(member.GetConfigPath())
	require.NoError(t, err)
	local, err := node.OpenStore(settings, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer func() { require.NoError(t, local.Close()) }()
	var current replica.LocalEntry
	require.NoError(t, local.Lookup(recordKey, &current))
	item := replica.Item{Body: generateContent(2, int(current.Size))}
	item.Record = record.Record{Key: recordKey, Size: current.Size, Metadata: current.Metadata}
	item.Version = record.Version{Time: uint64(time.Now().Add(time.Minute).UnixMicro()), Writer: record.NewWriter(1, member.Index)}
	origin := replica.Origin{Member: member.Index, Epoch: local.GetOperationEpoch()}
	reply, err := local.Apply(t.Context(), &replica.ApplyRequest{Origin: origin, Items: []replica.Item{item}})
	require.NoError(t, err)
	require.Equal(t, replica.Stored, reply.Results[0].Outcome)
}

func TestKeyWhoseFailedOverwriteWasOnADeadDiskIsReverted(t *testing.T) {
	t.Parallel()
	d := newDeploymentWithBodyDisk(t)
	bucket, previous := d.createBucket(t, "tiles"), generateContent(1, 300_000)
	require.NoError(t, bucket.Put(t.Context(), "tile", previous))
	d.WaitUntilConverged()
	damaged := d.Nodes[2]
	for _, member := range d.Nodes {
		member.Kill()
	}
	storeFailedOverwrite(t, damaged, "otiles/tile")
	d.runProcedure(t, damaged, t.TempDir(), snippet{code: "rm -rf /srv/plenum/*/*\ntouch /srv/plenum/disk-0/NEW-DISK\n"})
	for _, member := range d.Nodes {
		member.RemoveWitness()
		member.Start()
	}
	d.WaitUntilVoting()
	require.Equal(t, http.StatusInternalServerError, bucket.Get(t.Context(), "tile").Status)
	d.waitForVerdict(d.Nodes[0], "the status names the command", func(status *admin.Status) bool {
		return strings.Contains(formatStatus(t, status), "plenum vouch --revert-damaged --dry-run")
	})

	output := d.runProcedure(t, d.Nodes[0], t.TempDir(), readProcedure(t, "Some objects get 500 after a power loss")[0])
	require.Regexp(t, `^Would revert object "tiles/tile", written at \S+ to its version of \S+\nReverted object "tiles/tile"`, output)
	requireObject(t, bucket, "tile", previous)
	d.WaitUntilConverged()
	requireIntactDirectories(t, damaged, 1)
}
