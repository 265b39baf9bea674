// Package versioning is a seeded model of the proposed protocol for one key in a versioned bucket. It imports no
// product code. journal/versioning-model.md has the rules, their counterexamples, and the limits of the model.
package versioning
