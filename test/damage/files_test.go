package damage

import (
	"bytes"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
)

// damageKind is what happens to a file or a directory.
type damageKind string

const (
	damageFlip     damageKind = "flip"
	damageTruncate damageKind = "truncate"
	damageRemove   damageKind = "remove"
	// damageRevert puts an older copy in place of a file or directory, or restores a deleted file.
	damageRevert damageKind = "revert"
	// damageOverlay copies an older directory over the current one, whose other files stay.
	damageOverlay damageKind = "overlay"
)

// damage is one change to the files of a history.
type damage struct {
	kind damageKind
	path string
	// position is an offset in the file, or an index in history.olderCopies.
	position int
}

func TestDamagedFile(t *testing.T) {
	runSweep(t, func(h *history) (cases []sweepCase) {
		for _, d := range h.listDamage(t) {
			for _, mode := range listStartModes(d.path) {
				cases = append(cases, sweepCase{
					class: d.getClass(h),
					name:  fmt.Sprintf("%s,%s,%d,%s,%s", formatPath(d.path), d.kind, d.position, h.name, mode),
					run:   func(t *testing.T, seed uint64) { h.checkDamage(t, seed, d, mode) },
				})
			}
		}
		return cases
	})
}

// getClass gives each older copy of a directory a class of its own, since they lack different writes.
func (d damage) getClass(h *history) string {
	class := fmt.Sprint(getFileKind(d.path), " ", d.kind)
	if data, exists := h.files[d.path]; exists && data == nil && d.kind == damageRevert {
		return fmt.Sprint(class, " ", d.position)
	}
	return class
}

func listStartModes(damagedPath string) []startMode {
	if strings.HasPrefix(damagedPath, "/disk-") {
		return []startMode{modeRestart, modeReboot, modeRebuild, modeRemount}
	}
	return []startMode{modeRestart, modeReboot, modeRebuild}
}

// selectTree returns the entries of files that are root or are under it.
func selectTree(files testcluster.Files, root string) testcluster.Files {
	tree := maps.Clone(files)
	maps.DeleteFunc(tree, func(name string, _ []byte) bool {
		return root != "/" && name != root && !strings.HasPrefix(name, root+"/")
	})
	return tree
}

func (h *history) listDamage(t *testing.T) (damages []damage) {
	for _, filePath := range h.files.ListPaths() {
		if filePath != "/" {
			damages = append(damages, damage{damageRemove, filePath, 0})
		}
		// Both the last byte before a boundary and the first one after it are damaged.
		var offsets []int
		for _, boundary := range h.findBoundaries(t, filePath) {
			offsets = append(offsets, boundary-1, boundary)
		}
		for _, offset := range slices.Compact(offsets[1 : len(offsets)-1]) {
			damages = append(damages, damage{damageFlip, filePath, offset}, damage{damageTruncate, filePath, offset})
		}
	}
	for index, older := range h.olderCopies {
		for _, filePath := range older.ListPaths() {
			if maps.EqualFunc(selectTree(older, filePath), selectTree(h.files, filePath), bytes.Equal) {
				continue
			}
			damages = append(damages, damage{damageRevert, filePath, index})
			if older[filePath] == nil {
				damages = append(damages, damage{damageOverlay, filePath, index})
			}
		}
	}
	return damages
}

// applyDamage returns the files of the history after d. seed selects the flipped bit.
func (h *history) applyDamage(d damage, seed uint64) testcluster.Files {
	files := maps.Clone(h.files)
	if d.kind == damageRemove || d.kind == damageRevert {
		for name := range selectTree(h.files, d.path) {
			delete(files, name)
		}
	}
	switch d.kind {
	case damageFlip:
		files[d.path] = bytes.Clone(files[d.path])
		files[d.path][d.position] ^= 1 << (seed % 8)
	case damageTruncate:
		files[d.path] = files[d.path][:d.position]
	case damageRevert, damageOverlay:
		maps.Copy(files, selectTree(h.olderCopies[d.position], d.path))
	}
	return files
}

func (h *history) checkDamage(t *testing.T, seed uint64, d damage, mode startMode) {
	files := h.applyDamage(d, seed)
	r := h.restoreRun(t, seed, mode, files)
	if mode == modeRemount {
		r.startAndMount(d.path, files)
	} else {
		r.startOrRepairSubject(d.path)
	}
	synctest.Wait()

	// Only a read finds a flipped bit. Half of the cases write and compact before any read.
	isLatent := d.kind == damageFlip
	if r.random.Uint64()%2 == 0 {
		r.checkSubject(isLatent)
	}
	// The further writes meet a subject that has recovered, or else one that is still stale.
	if r.random.Uint64()%2 == 0 {
		r.replaceRefusedDisks(d.path)
		r.converge(false)
	}
	r.writeMore()
	r.checkSubject(isLatent)
	r.checkQuorumReads()
	r.restartSubject()
	r.checkSubject(false)
	r.replaceRefusedDisks(d.path)
	r.checkRepair()
}

// startAndMount starts the subject without the disk of damagedPath, which then returns with files.
func (r *run) startAndMount(damagedPath string, files testcluster.Files) {
	for _, disk := range r.subject.BodyDisks {
		if strings.HasPrefix(damagedPath, disk.Path) {
			disk.Lose()
			r.subject.Start()
			r.putEachKind("unmounted")
			synctest.Wait()
			disk.MountFiles(files)
			time.Sleep(checkInterval + time.Second)
		}
	}
}

// startOrRepairSubject lets the subject refuse to start only if it cannot identify its disks, and
// then follows the advice in the error.
func (r *run) startOrRepairSubject(damagedPath string) {
	err := r.subject.TryStart()
	if err == nil {
		return
	}
	switch path.Base(damagedPath) {
	case "IDENTITY", "data":
		require.Regexp(r.t, "empty (its data and body directories|this directory)", err.Error())
		r.subject.WipeDisk()
	case "BODY-DISKS":
		require.ErrorContains(r.t, err, "BODY-DISKS, which can be removed")
		require.NoError(r.t, r.subject.GetFS().Remove(damagedPath))
	default:
		require.NoError(r.t, err, "the node does not start")
	}
	r.subject.Start()
}

// replaceRefusedDisks does what the status asks for. Only a disk whose identity or owner is damaged may be refused.
func (r *run) replaceRefusedDisks(damagedPath string) {
	for _, disk := range r.subject.BodyDisks {
		if problem := disk.GetStatus().Problem; problem != "" {
			require.Contains(r.t, []string{disk.Path, disk.Path + "/DISK-IDENTITY", testcluster.DataDirectory},
				damagedPath, "%s is refused: %s", disk.Path, problem)
			disk.Replace()
		}
	}
}
