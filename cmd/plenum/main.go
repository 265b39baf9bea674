// Command plenum runs and administers a replicated S3 object store.
package main

import (
	"fmt"
	"os"

	"plenum/internal/cli"
)

func main() {
	if err := cli.NewCommand().Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "plenum:", err)
		os.Exit(1)
	}
}
