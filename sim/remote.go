package sim

// One machine can neither make nor send 150,000 real frames a second. So each relay may be a process of
// its own, a RelayServer, which makes the commits of its hosts. The traffic follows from the seed and the
// moment of the start, so the Network that serves the hosts and is the truth works out the same commits
// without hearing of them. It makes no frames, and hashes and signs a head only when someone asks for it.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	remotePoll = 250 * time.Millisecond
	// A commit that came before the truth had it would be taken for forged. Relays follow the judge's clock, but
	// that may be set forward. So a Network that serves no host works its commits out this far ahead.
	clockDrift = time.Second
)

var errRemoteFault = errors.New("a network with remote relays can have no faults but an injected lose-last on idle repos, and no hosts that tear")

// remote is a RelayServer, as the Network sees it.
type remote struct {
	url   string
	stats atomic.Pointer[Stats]
}

// post sends a request, and hands the body of a good answer to read.
func (r *remote) post(ctx context.Context, path string, request any, read func(io.Reader) error) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, r.url+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set(clockHeader, time.Now().Format(time.RFC3339Nano))
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return fmt.Errorf("is atsim relay running at %s? %w", r.url, err)
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		body, _ = io.ReadAll(resp.Body)
		return fmt.Errorf("remote relay %s: %s: %.200s", r.url, resp.Status, body)
	}
	if err := read(resp.Body); err != nil {
		return fmt.Errorf("remote relay %s: %w", r.url, err)
	}
	return nil
}

func decodeInto(v any) func(io.Reader) error {
	return func(body io.Reader) error { return json.NewDecoder(body).Decode(v) }
}

// call posts a request, and keeps the totals that answer it.
func (r *remote) call(ctx context.Context, path string, request any) error {
	var stats Stats
	if err := r.post(ctx, path, request, decodeInto(&stats)); err != nil {
		return err
	}
	// An answer may have been overtaken.
	for old := r.stats.Load(); old.Frames+old.Requests <= stats.Frames+stats.Requests && !r.stats.CompareAndSwap(old, &stats); {
		old = r.stats.Load()
	}
	return nil
}

func (r *remote) addTo(s *Stats) {
	its := r.stats.Load()
	s.Frames += its.Frames
	s.FrameBytes += its.FrameBytes
	s.Consumers += its.Consumers
	s.SlowDrops += its.SlowDrops
	s.MaxLate = max(s.MaxLate, its.MaxLate)
	s.Requests += its.Requests
	s.Refused += its.Refused
	s.Exports += its.Exports
	s.ExportRecords += its.ExportRecords
	s.ExportBytes += its.ExportBytes
	s.LoadedRepos += its.LoadedRepos
}

// eachRemote runs fn for all the remote relays at once.
func (n *Network) eachRemote(ctx context.Context, fn func(ctx context.Context, part int, r *remote) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for part, r := range n.remotes {
		group.Go(func() error { return fn(ctx, part, r) })
	}
	return group.Wait()
}

// loadRemotes has each remote relay build its part, and gives the active repos their scripts.
func (n *Network) loadRemotes(ctx context.Context) error {
	if len(n.cfg.RemoteRelays) == 0 {
		return nil
	}
	for _, url := range n.cfg.RemoteRelays {
		r := &remote{url: url}
		r.stats.Store(&Stats{})
		n.remotes = append(n.remotes, r)
	}
	times := make([][]time.Duration, len(n.active))
	for next := range n.traffic {
		times[next.rank] = append(times[next.rank], next.after)
	}
	for rank, i := range n.active {
		a := n.account(i)
		a.locked(func() { a.script = &script{net: n, times: times[rank]} })
	}
	return n.eachRemote(ctx, func(ctx context.Context, part int, r *remote) error {
		var hostURLs map[int]string
		if err := r.post(ctx, loadPath, loadRequest{n.cfg, part, n.relays[part].url}, decodeInto(&hostURLs)); err != nil {
			return err
		}
		for _, h := range n.hosts {
			if n.cfg.RemoteHosts && n.relays[part].carries(h.Index) {
				h.URL = hostURLs[h.Index]
			}
		}
		if err := r.call(ctx, statsPath, nil); err != nil { // It sets the relay's clock.
			return err
		}
		go func() {
			for syncx.Sleep(n.ctx, remotePoll) {
				_ = r.call(n.ctx, statsPath, nil) // Play reports a relay that has gone.
			}
		}()
		return nil
	})
}

// playRemotely starts the scripts before any relay hears of the start, so no frame is ever ahead of the truth.
func (n *Network) playRemotely(ctx context.Context, start time.Time) error {
	n.started.Store(&start)
	if err := n.eachRemote(ctx, func(ctx context.Context, _ int, r *remote) error { return r.call(ctx, playPath, start) }); err != nil {
		return err
	}
	for _, i := range n.active {
		n.account(i).locked(func() {})
	}
	return nil
}

// script is the commits that an account has still to make.
type script struct {
	net   *Network
	times []time.Duration // after the start
}

// follow makes the commits that are due. The account is locked, and its head is left unsealed.
func (a *account) follow() {
	if a.script == nil {
		return
	}
	s, n := a.script, a.script.net
	start := n.started.Load()
	if start == nil {
		return
	}
	now := time.Since(*start)
	if n.cfg.RemoteHosts {
		now += clockDrift
	}
	for ; len(s.times) > 0 && s.times[0] <= now; s.times = s.times[1:] {
		at, since := start.Add(s.times[0]), a.rev
		d := n.sketch(a, at, planUsual)
		a.head = head{tree: a.head.tree.Edit(d.head.rev, d.ops, &d.delta), rev: d.head.rev}
		a.rev, a.highest = d.head.rev, d.head.rev
		a.record(EventCommit, since, at, d.ops, labels{a.status, n.hosts[a.host].Group.Lax})
		n.stats.commits.Add(1)
		drafts.Put(d)
	}
}

// seal hashes and signs the head that follow has left.
func (a *account) seal() {
	if h := a.head; a.script != nil && h.block == nil {
		h.tree.Seal()
		h.block = a.key.SignCommit(a.did, h.rev.String(), h.tree.Root())
		a.setHead(h)
	}
}
