// Package enabling is a seeded model of one key whose bucket becomes versioned while unversioned writes are in flight.
// It imports no product code. journal/versioning-model.md has its rules, V15 and V16.
package enabling
