package files

import "time"

// Reread tries a read for a second, since a disk may fail one only now and then. It is for what a node cannot run without.
func Reread(read func() error) error {
	const tries, pause = 20, 50 * time.Millisecond
	for try := 1; ; try++ {
		if err := read(); err == nil || try == tries {
			return err
		}
		time.Sleep(pause)
	}
}
