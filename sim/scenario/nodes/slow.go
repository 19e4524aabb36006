package nodes

import (
	"syscall"
	"time"
)

// slowRound is about as long as a hypervisor keeps a core away.
const slowRound = 30 * time.Millisecond

// Slow leaves the process a share of its time, until it ends or gets another. A share of 1 gives it all back.
func (n *Node) Slow(share float64) error {
	p, err := n.signal(syscall.SIGCONT)
	if err == nil && p.runsFor.Swap(int64(share*float64(slowRound))) == 0 {
		go p.stutter()
	}
	return err
}

func (p *process) stutter() {
	// By the clock, so that a late wake-up on a busy machine does not change the share.
	for next := time.Now(); ; {
		runsFor := time.Duration(p.runsFor.Load())
		time.Sleep(time.Until(next.Add(runsFor)))
		next = next.Add(slowRound)
		if runsFor < slowRound && p.cmd.Process.Signal(syscall.SIGSTOP) == nil {
			time.Sleep(time.Until(next))
			_ = p.cmd.Process.Signal(syscall.SIGCONT) // It fails only if the process has ended.
		}
		select {
		case <-p.done:
			return
		default:
		}
	}
}
