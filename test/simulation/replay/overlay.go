package replay

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
)

// patch replaces the matches of pattern in a file under GOROOT/src.
type patch struct{ file, pattern, replacement string }

// seededSource is a SplitMix64 generator. With one processor and no preemption,
// only one goroutine at a time uses it.
const seededSource = `
var replayState uint64

//go:nosplit
func replayRand() uint64 {
	replayState += 0x9e3779b97f4a7c15
	mixed := (replayState ^ replayState>>30) * 0xbf58476d1ce4e5b9
	mixed = (mixed ^ mixed>>27) * 0x94d049bb133111eb
	return mixed ^ mixed>>31
}
`

// orderedChildren returns the children of a context in the order of their creation.
const orderedChildren = `
var replayChildCount atomic.Uint64

func replaySortChildren(numbers map[canceler]uint64) (children []canceler) {
	for child := range numbers {
		index := len(children)
		for children = append(children, nil); index > 0 && numbers[children[index-1]] > numbers[child]; index-- {
			children[index] = children[index-1]
		}
		children[index] = child
	}
	return children
}
`

// patches remove the runtime's sources of variation between runs.
var patches = []patch{
	{"runtime/rand.go", `\z`, seededSource},
	// Hash keys and the heap's address.
	{"runtime/rand.go", `globalRand\.state\.Init\(\*seed\)`, `globalRand.state.Init([32]byte{})`},
	// Map seeds, map iteration order and the top-level functions of math/rand.
	{"runtime/rand.go", `func rand\(\) uint64 \{`, `$0 if getg().bubble != nil { return replayRand() };`},
	// History IDs.
	{"crypto/rand/rand.go", `(?m)^import \(`, `$0 seeded "math/rand/v2";`},
	{"crypto/rand/rand.go", `(?m)^func Read\(b .*\{`, `$0 for i := range b { b[i] = byte(seeded.Uint32()) }; return len(b), nil;`},
	// The choice between ready cases of a select, and the order of simultaneous timers.
	{"runtime/select.go", `cheaprandn\(`, `randn(`},
	{"runtime/time.go", `t\.rand = cheaprand\(\)`, `t.rand = uint32(replayRand())`},
	// A goroutine that becomes ready runs next only half of the time, as under the race
	// detector. Without time slices, two that wake each other would starve all others.
	// One of the runtime's own, which real timers wake, never displaces another.
	{
		"runtime/proc.go",
		`randomizeScheduler && next && randn\(2\) == 0`,
		`next && (gp.bubble == nil || replayRand()%2 == 0)`,
	},
	// Time slices and the fairness of a mutex, which depend on real time.
	{"runtime/proc.go", `(const forcePreemptNS =).*`, `$1 1 << 60`},
	{"internal/sync/mutex.go", `(starvationThresholdNs =).*`, `$1 1 << 60`},
	// Periodic polls of the global run queue, whose phase depends on the process's start.
	{"runtime/proc.go", `pp\.schedtick%61 == 0`, `false`},
	// The order in which a context cancels its children, which depends on their addresses.
	{"context/context.go", `\z`, orderedChildren},
	{"context/context.go", `(children +map\[canceler\])struct\{\}`, `${1}uint64`},
	{"context/context.go", `(make\(map\[canceler\])struct\{\}`, `${1}uint64`},
	{"context/context.go", `(children\[child\] =).*`, `$1 replayChildCount.Add(1)`},
	{"context/context.go", `child := range c\.children`, `_, child := range replaySortChildren(c.children)`},
}

// writeOverlay writes patched copies of the files of the Go installation at root
// into directory, and returns the path of the argument for the -overlay flag.
func writeOverlay(root, directory string) (string, error) {
	replacements := map[string]string{}
	for index, p := range patches {
		original := filepath.Join(root, "src", p.file)
		source, err := os.ReadFile(cmp.Or(replacements[original], original))
		if err != nil {
			return "", err
		}
		pattern := regexp.MustCompile(p.pattern)
		if count := len(pattern.FindAll(source, -1)); count != 1 {
			return "", fmt.Errorf("%s has %d matches of %q, expected 1; adapt the patch to this Go version",
				original, count, p.pattern)
		}
		replacements[original] = filepath.Join(directory, fmt.Sprintf("patched-%d.go", index))
		if err := os.WriteFile(replacements[original], pattern.ReplaceAll(source, []byte(p.replacement)), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	path := filepath.Join(directory, "overlay.json")
	return path, os.WriteFile(path, overlay, 0o600)
}
