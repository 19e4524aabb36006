package cluster

import (
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// bootID includes the offsets of the time namespace, which shift the clock.
var bootID = sync.OnceValue(func() string {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return ""
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // A kernel without the file has no such namespaces.
	return strings.Join(strings.Fields(string(id)+string(offsets)), " ")
})

func machineUptime() Uptime {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Every kernel that Go supports has this clock.
	return Uptime{bootID(), time.Duration(now.Nano())}
}
