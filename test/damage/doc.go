// Package damage sweeps the faults of one node's disks. Each case gives one of three nodes a
// damaged file or a failing file operation, writes more, and compares with a model what that
// node offers as a vote or a donation, and what all nodes hold after their repair.
// docs/testing.md lists the cases and the flags.
package damage
