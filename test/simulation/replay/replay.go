// Package replay runs seeds of the simulation so that each gives the same history
// every time. It builds the simulation against a patched copy of a few files of the
// installed Go runtime, and gives each seed a process with one processor and no
// garbage collection.
package replay

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	// A run that reaches memoryLimit collects garbage, and may then not replay.
	memoryLimit = "3GiB"
	// seedTimeout ends a seed that spins or deadlocks, and prints its goroutines.
	seedTimeout = "2m"
)

var digestPattern = regexp.MustCompile(`history digest ([0-9a-f]+)`)

// Binary is the path of the simulation's test binary.
type Binary string

// Build compiles the simulation into directory. The working directory must be in the module.
func Build(ctx context.Context, directory string) (Binary, error) {
	root, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOROOT: %w", err)
	}
	overlay, err := writeOverlay(strings.TrimSpace(string(root)), directory)
	if err != nil {
		return "", err
	}
	path := filepath.Join(directory, "simulation.test")
	command := exec.CommandContext(ctx, "go", "test", "-c", "-vet", "off", "-tags", "testhooks",
		"-overlay", overlay, "-o", path, "plenum/test/simulation")
	// A call into C would let the scheduler hand the processor to another goroutine.
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the simulation: %w\n%s", err, output)
	}
	return Binary(path), nil
}

// Result is the outcome of one seed.
type Result struct {
	Seed uint64
	// Err is nil if the seed passed.
	Err    error
	Output []byte
	// Digest identifies the history. It is empty if the process crashed.
	Digest string
}

// RunSeed runs one seed. flags are passed to the simulation's test binary.
func (b Binary) RunSeed(ctx context.Context, seed uint64, flags ...string) Result {
	command := exec.CommandContext(ctx, string(b), append([]string{
		"-test.run", "^TestSeeds$", "-test.v", "-test.timeout", seedTimeout, "-seeds", "1", "-first-seed", fmt.Sprint(seed),
	}, flags...)...)
	command.Env = []string{"GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=" + memoryLimit}
	result := Result{Seed: seed}
	result.Output, result.Err = command.CombinedOutput()
	if match := digestPattern.FindSubmatch(result.Output); match != nil {
		result.Digest = string(match[1])
	}
	return result
}

// ForEachSeed calls run for count seeds from first on, until ctx ends or run fails.
// It makes up to parallelism calls at a time, or one per core if that is 0.
func ForEachSeed(ctx context.Context, first, count uint64, parallelism int, run func(seed uint64) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(parallelism, runtime.GOMAXPROCS(0)))
	for seed := first; seed < first+count && groupContext.Err() == nil; seed++ {
		group.Go(func() error { return run(seed) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
