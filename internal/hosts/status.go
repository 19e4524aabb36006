package hosts

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/client"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/permit"
	"github.com/larkfeed/atmirror/internal/hosts/sweep"
)

// Hosts reports on the whole cluster's hosts.
func (s *Service) Hosts(ctx context.Context, q Query) (sum Summary, err error) {
	if q.Host != "" {
		if q.Host, err = s.FullName(q.Host); err != nil {
			return sum, err
		}
	}
	parts, err := s.report.CallAll(ctx, q)
	if err != nil {
		return sum, err
	}
	sum.Hosts = []HostStatus{}
	for _, part := range parts {
		sum.Total += part.Total
		sum.Listing += part.Listing
		sum.Unread += part.Unread
		sum.UnreadRelays += part.UnreadRelays
		sum.Unreachable += part.Unreachable
		sum.TooSlow += part.TooSlow
		sum.Repos += part.Repos
		sum.Stranded += part.Stranded
		sum.noteFinish(part.Slowest)
		sum.Hosts = append(sum.Hosts, part.Hosts...)
	}
	sum.Hosts = q.first(sum.Hosts)
	return sum, nil
}

func (sum *Summary) noteFinish(h *HostStatus) {
	if h != nil && h.FinishSeconds > 0 && (sum.Slowest == nil || h.FinishSeconds > sum.Slowest.FinishSeconds) {
		sum.Slowest = h
	}
}

func (q Query) selects(h HostStatus) bool {
	return (q.Host == "" || q.Host == h.Host) && (!q.Unreachable || h.State == "unreachable" && h.Host > q.After)
}

func (q Query) first(hosts []HostStatus) []HostStatus {
	slices.SortFunc(hosts, func(a, b HostStatus) int {
		if q.Unreachable {
			return cmp.Compare(a.Host, b.Host)
		}
		return cmp.Or(cmp.Compare(b.Repos, a.Repos), cmp.Compare(a.Host, b.Host))
	})
	if q.Limit > 0 && len(hosts) > q.Limit {
		return hosts[:q.Limit]
	}
	return hosts
}

func (o *owner) report(_ context.Context, q Query) (sum Summary, err error) {
	standings, listings := o.desk.Standings(), map[string]*sweep.Status{}
	for name, standing := range standings {
		if standing.Fetches > 0 && !client.IsServer(name) {
			listings[name] = nil
		}
	}
	for name, h := range o.hosts() {
		if listing := h.Status(); o.s.cfg.lists() && !listing.Polled {
			// The desk hears of a listing's progress only once a tick.
			listings[name], standings[name] = &listing, o.desk.Listed(name, listing.Active)
		}
	}
	for _, r := range o.relays {
		if q.OnlyListing && r.get().HostsOwed {
			sum.UnreadRelays++
		}
	}
	for name, listing := range listings {
		h := describe(name, standings[name], listing)
		sum.Total++
		sum.Repos += h.Repos
		if o.s.Banned(name) {
			h.State, h.Error, h.Warning, h.FinishSeconds = "banned", "", "", 0
		} else if h.State == "unreachable" {
			sum.Unreachable++
			sum.Stranded += standings[name].Unfetched
		} else if listing != nil && (listing.LastBegan.IsZero() || listing.Partial) && listing.Err == nil {
			sum.Listing++
		}
		if q.OnlyListing && listing != nil && listing.Unread && h.State != "banned" {
			sum.Unread++
		}
		if sum.noteFinish(&h); h.Warning != "" {
			sum.TooSlow++
		}
		if q.selects(h) {
			sum.Hosts = append(sum.Hosts, h)
		}
	}
	sum.Hosts = q.first(sum.Hosts)
	return sum, nil
}

func whyDown(failure budget.Outcome) string {
	if failure == budget.Unavailable {
		return "it answers with HTTP 502, 503 or 504, or its proxy with 520 to 530"
	}
	return "requests fail to connect, are cut off or get no answer"
}

// describe reports on one host. l is nil if the host is fetched from but not listed.
func describe(name string, b permit.Standing, l *sweep.Status) HostStatus {
	h := HostStatus{
		Host: name, State: "idle", Fetches: b.Fetches, Refused: b.Refusals, FetchRate: b.FetchRate, ListRate: b.ListRate,
		SharedLimit: b.Shared && b.FetchRate > 0, PausedSeconds: b.Paused.Seconds(),
	}
	if b.Loading && b.FetchRate > 0 {
		h.FinishSeconds = b.Backlog.Seconds()
	}
	if l != nil {
		h.Repos, h.LastSweep, h.SweepSeconds, h.QuietSweepSeconds = l.Repos, l.LastBegan, l.Takes.Seconds(), l.Cost.Seconds()
		if l.Err != nil {
			h.Error = l.Err.Error()
		}
		if l.Cost > sweep.MaxCost {
			h.Warning = fmt.Sprintf("one listing takes %v at the speed that this host allows, so a change that the stream lost can go unnoticed for that long, not ten minutes", l.Cost.Round(time.Second))
		}
	}
	switch {
	case b.Down || h.Error != "":
		h.State, h.FinishSeconds, h.Error = "unreachable", 0, cmp.Or(h.Error, whyDown(b.Failure))
	case b.Paused > time.Second:
		h.State = "paused"
	case l != nil && l.LastBegan.IsZero():
		h.State = "listing"
	case b.Loading:
		h.State = "loading"
	case l != nil && l.Running:
		h.State = "sweeping"
	}
	return h
}
