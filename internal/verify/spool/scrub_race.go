//go:build race

package spool

// scrubOnClose makes tests under the race detector notice a block that is used after Close.
const scrubOnClose = true
