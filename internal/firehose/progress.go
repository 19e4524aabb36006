package firehose

import (
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
)

// A connection that lasts for this share of timing.outage ends an outage.
const steadyShare = 6

// progress is when a stream last moved on, or kept a connection. One that sends a message and hangs up does neither.
type progress struct {
	at, upSince time.Time
	seq         atp.Seq
	connects    int64
}

func (p *progress) note(st Status, now time.Time, steady time.Duration) {
	if !st.Connected || st.Resuming || st.Connects != p.connects {
		p.upSince = now
	}
	if p.at.IsZero() || st.Seq != p.seq || now.Sub(p.upSince) >= steady {
		p.at = now
	}
	p.seq, p.connects = st.Seq, st.Connects
}
