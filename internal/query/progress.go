package query

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
)

// Counts counts repos. Each known repo is in exactly one of the other fields.
type Counts struct {
	Known        int64 `json:"known"`
	Pending      int64 `json:"pending"`
	Failing      int64 `json:"failing"` // pending, and a fetch has failed
	Synchronized int64 `json:"synchronized"`
	Behind       int64 `json:"behind"`
	Parked       int64 `json:"parked"` // or damaged
	Inactive     int64 `json:"inactive"`
	// VerifiedAt is a time since which every loaded repo among them has been
	// shown to give its signed root, but for the damaged ones.
	VerifiedAt time.Time `json:"verified_at,omitzero"`

	unverified bool
}

// add takes one shard's repos, whose last whole scrub began at scrubbed.
func (c *Counts) add(t store.Tallies, scrubbed actor.Time) {
	if t[store.InSync]+t[store.Behind]+t[store.Parked]+t[store.Inactive] > 0 {
		if c.unverified = c.unverified || scrubbed == 0; c.unverified {
			c.VerifiedAt = time.Time{}
		} else if c.VerifiedAt.IsZero() || scrubbed.Std().Before(c.VerifiedAt) {
			c.VerifiedAt = scrubbed.Std()
		}
	}
	for _, n := range t {
		c.Known += n
	}
	c.Pending, c.Failing, c.Synchronized = c.Pending+t[store.Waiting], c.Failing+t[store.Failing], c.Synchronized+t[store.InSync]
	c.Behind, c.Parked, c.Inactive = c.Behind+t[store.Behind], c.Parked+t[store.Parked], c.Inactive+t[store.Inactive]
}

// Progress is how far the whole mirror is.
type Progress struct {
	Counts
	Records int64 `json:"records"`
	Kept    Kept  `json:"kept"`
	// Refused counts the records that have only their CID, and UnsupportedKeys the active repos whose commits cannot be checked.
	Refused         int64 `json:"refused_records,omitempty"`
	UnsupportedKeys int64 `json:"unsupported_keys,omitempty"`
	// Hosts has the counts of the hosts that were asked for.
	Hosts map[string]Counts `json:"hosts,omitempty"`
}

type shardProgress struct {
	Header store.Header
	Scrub  store.Scrub
	Hosts  []store.Tallies
	// LacksTracks is set only by the first shard of a mirror of chosen repos.
	LacksTracks bool `cbor:",omitempty"`
}

func readProgress(v store.View, hosts []string) (p shardProgress, err error) {
	if p.Header, err = v.Header(); err == nil {
		p.Scrub, err = v.Scrub()
	}
	if err == nil && v.Shard == 0 && p.Header.Scope == store.ChosenRepos {
		p.LacksTracks, err = v.LacksTracks()
	}
	if err == nil {
		p.Hosts, err = mapErr(hosts, v.Tallies)
	}
	return p, err
}

// Progress counts all repos, and those of some hosts. Its cost follows the
// hosts that are named, not the size of the mirror.
func (q *Service) Progress(ctx context.Context, hosts ...string) (Progress, error) {
	shards, err := q.calls.progress.CallAll(ctx, hosts)
	p := Progress{Hosts: map[string]Counts{}}
	if err != nil {
		return p, err
	}
	if p.Kept = keptBy(shards); p.Kept.Changing && p.Kept.WaitingFor == "" {
		p.Kept.WaitingFor = q.lowDisks(ctx)
	}
	for _, s := range shards {
		p.add(s.Header.Repos, s.Scrub.Whole)
		p.Records += s.Header.Records - s.Header.Unkept
		p.Refused, p.UnsupportedKeys = p.Refused+s.Header.Refused, p.UnsupportedKeys+s.Header.UnsupportedKeys
		for i, host := range hosts {
			c := p.Hosts[host]
			c.add(s.Hosts[i], s.Scrub.Whole)
			p.Hosts[host] = c
		}
	}
	return p, nil
}
