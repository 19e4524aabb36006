package hosts

import (
	"context"
	"errors"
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
	// kindSamples of the accounts that a source lists are looked at. Fewer show nothing: a new relay's first may well name it.
	kindSamples = 3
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

// watchKind asks a source what it is, until it has answered.
func (s *Service) watchKind(ctx context.Context, source string, k *kind) {
	defer k.settle()
	for waits := syncx.Doubling(firstRetry, maxRelayRetry); ctx.Err() == nil; syncx.Sleep(ctx, waits.NextBackOff()) {
		if isHost, err := s.askKind(ctx, source); err == nil {
			k.isHost.Store(&isHost)
			return
		}
		select {
		case <-s.bansKnown: // The owner's word has come.
			k.settle()
		case <-ctx.Done():
		}
	}
}

var errKindUnknown = errors.New("the source does not show what it is")

// askKind takes a source for a relay if it lists other hosts, and otherwise for a host if it does what only a host does.
func (s *Service) askKind(ctx context.Context, source string) (isHost bool, err error) {
	rows, _, err := s.ListHosts(ctx, source, "", false)
	if err != nil && !IsNoMethod(err) {
		return false, err
	} else if slices.ContainsFunc(rows, func(row client.ListedHost) bool { return endpointOf(row.Name, source, s.cfg.AllowNet) != source }) {
		return false, nil
	}
	c := &client.Call{URL: source + describeServerPath, Class: Repair}
	reply, _ := s.QueryJSON(ctx, c) // A failure shows nothing.
	if !c.Redirected && reply.Get("availableUserDomains").IsArray() || s.servesItsOwn(ctx, source) {
		return true, nil
	}
	return false, errKindUnknown
}

// servesItsOwn reports whether accounts from all over the first page of a source name it, and it gives their exports itself.
// Accounts can arrange the first at a small relay, and a relay that keeps an archive does the second.
func (s *Service) servesItsOwn(ctx context.Context, source string) bool {
	page, err := s.listRepos(ctx, source, "", Hot)
	active := slices.DeleteFunc(page.Repos, func(row Listed) bool { return !row.Active || row.Redirected })
	if err != nil || len(active) < kindSamples || s.cfg.HostOf == nil {
		return false
	}
	return !slices.ContainsFunc([]Listed{active[0], active[len(active)/2], active[len(active)-1]}, func(row Listed) bool {
		if s.cfg.HostOf(ctx, row.DID) != source {
			return true
		}
		c := &client.Call{Class: Hot}
		status, err := s.ExportedHead(ctx, c, source, row.DID, 0)
		return err != nil || !status.Active || c.Redirected
	})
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
