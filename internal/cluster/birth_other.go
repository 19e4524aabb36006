//go:build !linux

package cluster

import "github.com/cockroachdb/pebble/v2/vfs"

func birth(vfs.File) string { return "" }
