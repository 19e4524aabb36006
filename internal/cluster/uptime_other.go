//go:build !linux

package cluster

import "time"

var processStart = time.Now()

func machineUptime() Uptime { return Uptime{For: time.Since(processStart)} }
