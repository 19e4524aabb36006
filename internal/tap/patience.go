package tap

import (
	"sync"
	"time"
)

// renewAtMost spaces the renewals of a fast client.
const renewAtMost = 10 * time.Millisecond

// patience has the timers that give up on a client. Each ack begins them anew, since
// a client that has read far ahead reads nothing while it works through those events.
type patience struct {
	renewed time.Time // belongs to the caller of renew

	mu     sync.Mutex
	timers map[*time.Timer]time.Duration
}

// after calls fn once so long has passed without a renewal, unless it is stopped.
func (p *patience) after(d time.Duration, fn func()) (stop func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.timers == nil {
		p.timers = map[*time.Timer]time.Duration{}
	}
	timer := time.AfterFunc(d, fn)
	p.timers[timer] = d
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.timers, timer)
		timer.Stop()
	}
}

func (p *patience) renew() {
	if time.Since(p.renewed) < renewAtMost {
		return
	}
	p.renewed = time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	for timer, d := range p.timers {
		timer.Reset(d)
	}
}
