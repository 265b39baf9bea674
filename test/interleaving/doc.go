// Package interleaving tests the real store, quorum and repair code against
// specific orderings of messages, crashes and disk faults, each of which breaks
// a simpler design. The tests script the order with the rules of package
// testcluster and run in virtual time.
package interleaving
