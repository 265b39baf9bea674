// Package simulation tests the real store, quorum, repair and catalog code under
// random faults in virtual time. A seed determines the cluster size, the clients'
// operations and the faults; the recorded history and the final state are then
// checked.
//
//	go test ./test/simulation                                     # the fixed seeds
//	go test ./test/simulation -run Seeds -seeds 10000 -timeout 0  # many more
//	go test ./test/simulation -run Seeds -first-seed 42 -seeds 1 -count 20 -node-logs
//
// The Go scheduler and select statements are not seeded, so two runs of one seed
// can differ. Use -count to reproduce a failure.
package simulation
