package filesystem

import (
	"slices"
	"sync"
	"time"
)

// InspectPaths runs inspect for all paths concurrently, each on a goroutine from start, and returns the results in order.
// That of a call which has not returned within timeout, as on a disk that hangs, is the zero value.
func InspectPaths[T any](paths []string, timeout time.Duration, start func(func()), inspect func(path string) T) []T {
	var mutex sync.Mutex
	results, returned := make([]T, len(paths)), make(chan struct{}, len(paths))
	for index, path := range paths {
		start(func() {
			result := inspect(path)
			mutex.Lock()
			defer mutex.Unlock()
			results[index] = result
			returned <- struct{}{}
		})
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for pendingCount := len(paths); pendingCount > 0; pendingCount-- {
		select {
		case <-returned:
		case <-timer.C:
			pendingCount = 0
		}
	}
	mutex.Lock()
	defer mutex.Unlock()
	return slices.Clone(results)
}
