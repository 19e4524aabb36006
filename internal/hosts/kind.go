package hosts

import (
	"context"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	describeServerPath = "/xrpc/com.atproto.server.describeServer"
	// A source is asked what it is every kindLasts at most. One that fails is asked again within maxRelayRetry.
	kindLasts = time.Hour
)

// KnownHost reports whether the operator says that a source of the stream is only a host. A host has no say
// over an account that has left it, while a relay's takedown holds wherever the account lives. Its
// accounts cannot show which it is, since anybody can name a relay as their host for a moment.
func (s *Service) KnownHost(source string) bool { return slices.Contains(s.cfg.AreHosts, source) }

// CallsItselfHost reports whether a source has described itself as a host, and lists no others. No account can make a relay do that.
func (s *Service) CallsItselfHost(source string) bool {
	v := s.views[source]
	return v != nil && v.isHost.Load()
}

// NamedAsHost has a source asked what it is, since some DID names it or has done.
func (s *Service) NamedAsHost(source string) {
	if v := s.views[source]; v != nil {
		v.named.Raise()
	}
}

// watchKind asks once at the start, so that a former host's first takedown is not believed. It insists only if a DID names the source.
func (s *Service) watchKind(ctx context.Context, source string, v *relayView) {
	if isHost, err := s.askKind(ctx, source); err == nil {
		v.isHost.Store(isHost)
	}
	for v.named.Wait(ctx) {
		isHost, err := s.askKind(ctx, source)
		for waits := syncx.Doubling(firstRelayRetry, maxRelayRetry); err != nil && syncx.Sleep(ctx, waits.NextBackOff()); {
			isHost, err = s.askKind(ctx, source)
		}
		v.isHost.Store(isHost)
		syncx.Sleep(ctx, kindLasts)
	}
}

func (s *Service) askKind(ctx context.Context, source string) (isHost bool, err error) {
	c := &call{url: source + describeServerPath, class: Repair}
	data, err := s.queryBytes(ctx, c)
	if lacksMethod(err) {
		return false, nil
	} else if err != nil || c.redirected || !gjson.GetBytes(data, "availableUserDomains").IsArray() {
		return false, err
	}
	rows, _, err := s.listHosts(ctx, source, "", false)
	if err != nil && !lacksMethod(err) {
		return false, err
	}
	return !slices.ContainsFunc(rows, func(row listedHost) bool { return endpointOf(row.name, source, s.cfg.AllowNet) != source }), nil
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
