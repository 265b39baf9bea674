// Package simulation tests the real store, quorum, repair and catalog code under
// random faults in virtual time. A seed determines the cluster size, the clients'
// operations and the faults. Package history checks what the clients received, and
// this package checks progress during the faults and the final state.
//
//	go test ./test/simulation                                 # the fixed seeds, and their replay
//	go run ./test/simulation/cmd/seeds --count 10000          # many more, on all cores
//	go run ./test/simulation/cmd/seeds --first 42 --count 1   # exactly the same run of one seed
//
// Only that command seeds the Go runtime too; see package replay.
package simulation
