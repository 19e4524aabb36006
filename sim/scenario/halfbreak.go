package scenario

import "context"

// HalfBreaks are the steps that leave a machine running, and bad at its work. Only virtual machines have them.
var HalfBreaks = []string{"lose-large-packets", "lossy-links", "shut-peer-port", "lose-hosts", "lose-relay", "hang-disk", "starve"}

type halfBreakable interface {
	HalfBreak(how string) error
	Mend()
}

func withHalfBreaks(faults map[string]nodeFault) map[string]nodeFault {
	for _, how := range HalfBreaks {
		faults[how] = nodeFault{do: (*run).halfBreak, undo: plainly(func(n Node) error {
			n.(member).Node.(halfBreakable).Mend()
			return nil
		})}
	}
	return faults
}

func (*run) halfBreak(_ context.Context, s Step, n member) error {
	machine, err := able[halfBreakable](n, s.Do)
	if err != nil {
		return err
	}
	return machine.HalfBreak(s.Do)
}
