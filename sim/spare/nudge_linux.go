package spare

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// nudge has the scheduler look at its timers every millisecond, until stop is called.
//
// The collector fills every idle core. It gives one up for a file that has become ready, but not for
// a timer, and a timer that was set on one of its cores waits for another core to run out of work.
func nudge() (stop func()) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return func() {}
	}
	every := unix.NsecToTimespec(int64(time.Millisecond))
	_ = unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Interval: every, Value: every}, nil) // Without it, timers are only later.
	ticks := os.NewFile(uintptr(fd), "ticks")
	go func() {
		var count [8]byte
		for err := error(nil); err == nil; {
			_, err = ticks.Read(count[:])
		}
	}()
	return func() { ticks.Close() }
}
