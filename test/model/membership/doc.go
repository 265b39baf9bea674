// Package membership is a seeded model of one key while the members change, beside tombstone purges, lost and restored disks and
// concurrent operators. Of the product it imports only the quorum predicates. journal/membership.md has its rules.
package membership
