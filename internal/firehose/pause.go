package firehose

import (
	"net/http"
	"sync"
	"time"
)

// pause is the wait that a relay has asked for. It binds all of a node's connections to it, whichever was refused.
type pause struct {
	mu    sync.Mutex
	until time.Time
}

func (p *pause) extend(wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if until := time.Now().Add(wait); until.After(p.until) {
		p.until = until
	}
}

func (p *pause) left() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(0, time.Until(p.until))
}

// check refuses in the relay's place while the pause lasts.
func (p *pause) check() error {
	if left := p.left(); left > 0 {
		return &refusal{http.StatusTooManyRequests, left}
	}
	return nil
}
