//go:build !race

package spool

const scrubOnClose = false
