// Package answers has a random test in which a cluster's answers must equal DuckDB's from an export.
// It needs the build tag interop. To add a kind of answer, give a function to register in a file of its own.
package answers
