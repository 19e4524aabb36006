package server

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/hoststream"
)

const listedDropped = 10

// DroppedHosts are those whose commits the relays do not bring.
type DroppedHosts struct {
	Total   int                  `json:"total"`
	Largest []hoststream.Dropped `json:"largest,omitempty"`
	// Summary names the largest in words.
	Summary string `json:"summary,omitempty"`
}

func droppedBy(nodes map[string]NodeStats) (d DroppedHosts) {
	for _, n := range nodes {
		d.Total, d.Largest = d.Total+n.DroppedTotal, append(d.Largest, n.Dropped...)
	}
	slices.SortFunc(d.Largest, func(a, b hoststream.Dropped) int {
		return cmp.Or(cmp.Compare(b.Repos, a.Repos), cmp.Compare(a.Host, b.Host))
	})
	// Two nodes can both name a host whose owner has just changed.
	for i := len(d.Largest) - 1; i > 0; i-- {
		if slices.ContainsFunc(d.Largest[:i], func(h hoststream.Dropped) bool { return h.Host == d.Largest[i].Host }) {
			d.Total, d.Largest = d.Total-1, slices.Delete(d.Largest, i, i+1)
		}
	}
	d.Largest = d.Largest[:min(len(d.Largest), listedDropped)]
	var named []string
	for _, h := range d.Largest[:min(len(d.Largest), namedHosts)] {
		if h.Connected {
			named = append(named, h.Host+", whose own stream is read instead")
		} else {
			named = append(named, fmt.Sprintf("%s, whose own stream cannot be read (%s)", h.Host, cmp.Or(h.Error, "no connection yet")))
		}
	}
	if d.Total > len(named) {
		named = append(named, fmt.Sprintf("and %d more", d.Total-len(named)))
	}
	d.Summary = strings.Join(named, "; ")
	return d
}

// WeighDropped clears Live if over 1% of the known repos are on hosts that no stream carries, their own included.
func (s *Staleness) WeighDropped(known int64) {
	var unread int64
	for _, h := range s.Dropped.Largest {
		if !h.Connected {
			unread += h.Repos
		}
	}
	s.Live = s.Live && 100*unread <= known
}

// checkHostsDropped lets pass the few small hosts that relays always lack.
func checkHostsDropped(s *Status, raise raiser) {
	if s.Repos == nil || s.Hosts == nil {
		return
	}
	d, repos := s.Staleness.Dropped, int64(0)
	for _, h := range d.Largest {
		repos += h.Repos
	}
	raise(100*repos > s.Repos.Known || 10*d.Total > s.Hosts.Total, "the relays have dropped %s", d.Summary)
}
