//go:build !linux

package pebbledb

// Elsewhere only a whole file can be sent to the disk, which Pebble does after each writeBackBytes.
const canWriteBack = false

func writeBack(uintptr, int64, int64) error { return nil }
