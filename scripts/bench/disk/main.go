// Command disk emulates a disk of limited speed. It presents an image as the FUSE file MOUNT_POINT/disk, for a loop
// device with direct I/O. Reads and writes wait in one FIFO queue, and an idle disk earns no burst
// (journal/cold-benchmark.md). The limit applies from the first SIGUSR1; SIGUSR2 makes the disk ten times slower than
// the limit. It needs root, and exits when MOUNT_POINT is unmounted.
package main

import (
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

var slowdownBySignal = map[os.Signal]int64{syscall.SIGUSR1: 1, syscall.SIGUSR2: 10}

func main() {
	disk := &emulatedDisk{start: time.Now()}
	disk.limit.AddFlags(pflag.CommandLine)
	pflag.Parse()
	if pflag.NArg() != 2 {
		log.Fatal("usage: disk [--disk-bytes COUNT] [--disk-operations COUNT] IMAGE MOUNT_POINT")
	}
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2)
	go func() {
		for received := range signals {
			disk.slowdown.Store(slowdownBySignal[received])
		}
	}()
	if err := disk.serveImage(pflag.Arg(0), pflag.Arg(1)); err != nil {
		log.Fatal(err)
	}
}
