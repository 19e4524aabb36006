package cluster

// A disk that was copied while its node was a group's only voter believes that it still is, and would serve its old data.
// Only the node's settings can show otherwise: they name peers. Such a replica serves nothing until
// one of them has answered, as a member or as an empty node. pledge.go has the one exception.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/replica"
)

// noteStrangers takes the greetings of a start.
func (c *Cluster) noteStrangers(greetings []greeting) {
	l := c.view.Load()
	var strangers []string
	for _, g := range greetings {
		unexplained := !l.hasMet(g.at) || !c.pledge.heldAtStart && slices.Contains(c.cfg.Join, g.at)
		if unexplained && g.at != c.addr && g.Boot != c.boot {
			strangers = append(strangers, g.at)
		}
	}
	if len(strangers) > 0 {
		c.strangers.Store(&strangers)
	}
	c.meetStrangers(greetings)
	if err := c.whyNotAlone(); err != nil {
		c.log.Warn("nothing is served yet", "because", err)
	}
}

// hasMet reports whether an address is a member's, or was until its removal.
func (l *layout) hasMet(addr string) bool {
	return slices.Contains(l.Barred, addr) || slices.ContainsFunc(l.Nodes, func(m member) bool { return m.Addr == addr })
}

// meetStrangers takes greetings whose layouts have been adopted.
func (c *Cluster) meetStrangers(greetings []greeting) {
	strangers := c.strangers.Load()
	silent := func(addr string) bool {
		return !slices.ContainsFunc(greetings, func(g greeting) bool { return g.at == addr && g.Cluster == c.ID() })
	}
	if strangers == nil || !slices.ContainsFunc(*strangers, silent) || slices.ContainsFunc(greetings, func(g greeting) bool {
		m := c.view.Load().member(g.ID) // One that was dead already knows no more than this disk.
		return g.err == nil && g.ID != c.id && (m == nil || !m.Dead) && (g.Cluster == "" || g.Cluster == c.ID())
	}) {
		c.strangers.Store(nil)
	}
}

func (c *Cluster) mayHaveGrown() bool { return c.strangers.Load() != nil }

// whyNotAlone is nil unless the node waits for a stranger.
func (c *Cluster) whyNotAlone() error {
	strangers := c.strangers.Load()
	if strangers == nil || !slices.ContainsFunc(c.host.Statuses(), func(s replica.Status) bool { return slices.Equal(s.Voters, []uint64{uint64(c.id)}) }) {
		return nil
	}
	return fmt.Errorf("%s was alone when its disk was last written, but --join names %s, so the disk may be an old copy: "+
		"start one of those nodes, take them out of --join, or run `atmirror cluster trust-disk`", c.Name(), strings.Join(*strangers, ", "))
}

// placed lists where a group may be, without the dead. The layout may be newer than the rest of the disk.
// A group that still waits for its second replica may have got it on any member.
func (c *Cluster) placed(group uint16) (nodes []uint64) {
	v := c.view.Load()
	if v == nil {
		return nil
	}
	place := v.Place[v.slot(group)]
	for _, m := range v.Nodes {
		if !m.Dead && (slices.Contains(place, m.ID) || !m.Leaving && len(place) == 1 && v.copies(v.slot(group), 2) > 1) {
			nodes = append(nodes, uint64(m.ID))
		}
	}
	return nodes
}
