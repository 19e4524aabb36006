package hosts

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/client"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A host has no say over an account that has left it, while a relay's takedown holds wherever the account lives. Accounts cannot
// show which a source is, since anybody can name a relay as their host for a moment. Only the operator and the source itself can.

const (
	describeServerPath = "/xrpc/com.atproto.server.describeServer"
	// kindHold is how long a node that has started holds back what depends on a source's kind.
	kindHold = 5 * time.Second
	// On each of a source's first kindPages, kindSamples accounts are drawn at random.
	kindPages, kindSamples = 4, 32
	// Fewer than leastResidents show nothing: a new relay's first account may well name it.
	leastResidents  = 3
	inferAgainAfter = 10 * time.Minute
)

// kind is what a source has shown itself to be.
type kind struct {
	isHost atomic.Pointer[bool] // nil until this node has had an answer
	known  context.Context      // ends when there is nothing more to wait for
	settle context.CancelFunc
	hold   sync.Once
}

// KnownHost reports whether the operator says that a source of the stream is only a host.
func (s *Service) KnownHost(source string) bool { return slices.Contains(s.cfg.AreHosts, source) }

// CallsItselfHost reports whether a source has shown that it is a host, to this node or else to its owner.
// Just after the start it waits for that, for kindHold at most.
func (s *Service) CallsItselfHost(source string) bool {
	v := s.views[source]
	if v == nil {
		return false
	}
	v.kind.hold.Do(func() { time.AfterFunc(kindHold, v.kind.settle) })
	<-v.kind.known.Done()
	return v.kind.isHostOr(s.Relay(source).IsHost)
}

func (k *kind) isHostOr(saved bool) bool {
	if isHost := k.isHost.Load(); isHost != nil {
		return *isHost
	}
	return saved
}

// watchKind asks a source what it is, until it has said so itself. What its accounts show may change with them.
func (s *Service) watchKind(ctx context.Context, source string, k *kind) {
	defer k.settle()
	for waits := syncx.Doubling(firstRetry, maxRelayRetry); ctx.Err() == nil; {
		isHost, err := s.askKind(ctx, source)
		if err == nil {
			k.isHost.Store(&isHost)
			return
		}
		if errors.Is(err, errKindUnknown) {
			isHost, err = s.inferKind(ctx, source)
		}
		if err == nil {
			k.isHost.Store(&isHost)
		} else {
			select {
			case <-s.bansKnown: // The owner's word has come.
			case <-ctx.Done():
			}
		}
		k.settle()
		wait := waits.NextBackOff()
		if err == nil {
			wait = inferAgainAfter
		}
		syncx.Sleep(ctx, wait)
	}
}

var errKindUnknown = errors.New("the source does not show what it is")

// askKind takes a source for a relay if it lists other hosts, and otherwise for a host if it describes itself as one.
func (s *Service) askKind(ctx context.Context, source string) (isHost bool, err error) {
	rows, _, err := s.ListHosts(ctx, source, "", false)
	if err != nil && !IsNoMethod(err) {
		return false, err
	} else if slices.ContainsFunc(rows, func(row client.ListedHost) bool { return endpointOf(row.Name, source, s.cfg.AllowNet) != source }) {
		return false, nil
	}
	c := &client.Call{URL: source + describeServerPath, Class: Repair}
	reply, _ := s.QueryJSON(ctx, c) // A failure shows nothing.
	if !c.Redirected && reply.Get("availableUserDomains").IsArray() {
		return true, nil
	}
	return false, errKindUnknown
}

// inferKind takes a source for a relay if it lists an active account that has never lived there. Accounts can add themselves to
// a relay's list, but cannot take those off it. Failing that it is a host if it gives the exports of enough that live there now.
func (s *Service) inferKind(ctx context.Context, source string) (isHost bool, _ error) {
	var residents []string
	for pages, cursor := 0, ""; s.cfg.HostsOf != nil && pages < kindPages && (pages == 0 || cursor != ""); pages++ {
		page, err := s.listRepos(ctx, source, cursor, Hot)
		if err != nil {
			return false, err
		}
		active := slices.DeleteFunc(page.Repos, func(row Listed) bool { return !row.Active || row.Redirected })
		rand.Shuffle(len(active), func(i, j int) { active[i], active[j] = active[j], active[i] })
		for _, row := range active[:min(len(active), kindSamples)] {
			switch now, history, err := s.cfg.HostsOf(ctx, row.DID); {
			case err != nil:
				return false, err
			case now == source:
				residents = append(residents, row.DID)
			case len(history) > 0 && !slices.Contains(history, source):
				return false, nil
			}
		}
		cursor = page.Cursor
	}
	if len(residents) < leastResidents || slices.ContainsFunc(residents[:leastResidents], func(did string) bool {
		c := &client.Call{Class: Hot}
		status, err := s.ExportedHead(ctx, c, source, did, 0)
		return err != nil || !status.Active || c.Redirected
	}) {
		return false, errKindUnknown
	}
	return true, nil
}

// checkKind warns once if a source's list of hosts does not fit what the operator says it is.
func (r *relay) checkKind(listsOthers bool) {
	s := r.o.s
	if r.kindChecked.Swap(true) || listsOthers != s.KnownHost(r.name) {
		return
	}
	if listsOthers {
		s.log.Warn("this source lists other hosts, as a relay does; if it is one, take it out of --relay-is-host, or accounts can escape its takedowns", "relay", r.name)
	} else {
		s.log.Warn("this source lists no other hosts; if it is only a host, name it with --relay-is-host, or its takedowns may hide accounts that have left it", "relay", r.name)
	}
}
