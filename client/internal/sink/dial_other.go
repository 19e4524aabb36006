//go:build !linux

package sink

import "syscall"

func limitUnacknowledged(string, string, syscall.RawConn) error { return nil }
