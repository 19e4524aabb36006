package record

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/sim"
)

// startReaders asks one node each kind of question in a loop of its own, so that one that hangs stops no other.
func (r *recorder) startReaders(ctx context.Context, wg *sync.WaitGroup, node int) {
	every := func(pause time.Duration, ask func()) {
		pause = max(pause, min(pause*time.Duration(r.cfg.ReadSlower), time.Second))
		wg.Go(func() {
			for sleep(ctx, pause) {
				ask()
			}
		})
	}
	for _, kind := range []ReadKind{RepoStatus, LatestCommit} {
		every(20*time.Millisecond, func() { r.read(ctx, node, Read{Kind: kind, Repo: r.pick()}) })
	}
	for kind, pause := range map[ReadKind]time.Duration{GetRecord: 20 * time.Millisecond, ListRecords: 100 * time.Millisecond} {
		every(pause, func() {
			if p := r.recent.Load(); p != nil {
				r.read(ctx, node, Read{Kind: kind, Repo: p.Repo, Path: p.Path})
			}
		})
	}
	every(500*time.Millisecond, func() {
		if p := r.post.Load(); p != nil {
			r.search(ctx, node, p)
		}
	})
	every(50*time.Millisecond, func() { r.watchAccount(ctx, node, &r.acted, watchedAccounts) })
	every(100*time.Millisecond, func() { r.watchAccount(ctx, node, &r.ordered, math.MaxInt) })
	// The very busiest repos grow too large to export again and again.
	active := r.net.Active()
	active = active[len(active)/100:]
	every(500*time.Millisecond, func() {
		r.read(ctx, node, Read{Kind: Export, Repo: int32(active[rand.IntN(1+rand.IntN(len(active)))].Index)})
	})
	every(200*time.Millisecond, func() { r.readCounts(ctx, node) })
	every(time.Second, func() { r.sample(ctx, node) })
	every(2*time.Second, func() { r.readExclusions(ctx, node) })
	every(2*time.Second, func() { r.readOrderedIdentities(ctx, node) })
	for claim, pause := range map[Claim]time.Duration{Ready: 500 * time.Millisecond, Spare: time.Second, Live: 2 * time.Second} {
		every(pause, func() { r.probe(ctx, node, claim) })
	}
}

// pick returns mostly the repo that has just changed, and sometimes any.
func (r *recorder) pick() int32 {
	if p := r.recent.Load(); p != nil && rand.IntN(4) > 0 {
		return p.Repo
	}
	return int32(rand.IntN(r.net.NumRepos()))
}

var hiddenAs = map[string]string{
	"RepoDeactivated": sim.StatusDeactivated, "RepoSuspended": sim.StatusSuspended, "RepoTakendown": sim.StatusTakendown,
}

// read asks the question in q, and records it with its answer.
func (r *recorder) read(ctx context.Context, node int, q Read) {
	var moot bool
	call, ok := r.call(ctx, node, func() error {
		err := r.answer(ctx, node, &q)
		if refusedAs(err, "RepoNotFound") || refusedAs(err, "RecordNotFound") {
			return nil
		}
		for name, status := range hiddenAs {
			if refusedAs(err, name) {
				q.Hidden = status
				return nil
			}
		}
		if errors.Is(err, errNoVerdict) {
			moot = true
			return nil
		}
		return err
	})
	if ok && !moot {
		q.Call = call
		r.note(func(rec *Record) { rec.Reads = append(rec.Reads, q) })
	}
}

func (r *recorder) answer(ctx context.Context, node int, q *Read) error {
	did := r.net.Repo(int(q.Repo)).DID()
	route := "/xrpc/com.atproto.sync." + q.Kind.String() + "?did=" + did
	switch q.Kind {
	case Export:
		car, err := r.send(ctx, node, http.MethodGet, route, nil)
		if err != nil {
			return err
		}
		if q.Rev, q.Digest, err = readExport(ctx, car, did); err != nil {
			return malformed("export of %s, %d bytes that ended cleanly: %w", did, len(car), err)
		}
	case ListRecords:
		return r.listRecords(ctx, node, q)
	case GetRecord:
		collection, rkey, _ := strings.Cut(q.Path, "/")
		route = "/xrpc/com.atproto.repo.getRecord?" + url.Values{"repo": {did}, "collection": {collection}, "rkey": {rkey}}.Encode()
		var reply struct {
			CID   string
			Value json.RawMessage
		}
		if err := r.sendJSON(ctx, node, http.MethodGet, route, nil, &reply); err != nil {
			return err
		}
		if err := checkHash(reply.Value, reply.CID); err != nil {
			return malformed("%s: %w", route, err)
		}
		q.Digest = DigestOf(q.Path, reply.CID)
	default:
		var reply struct {
			Rev, Status string
			Active      *bool
		}
		if err := r.sendJSON(ctx, node, http.MethodGet, route, nil, &reply); err != nil {
			return err
		}
		var ok bool
		if q.Rev, ok = sim.ParseRev(reply.Rev); !ok || reply.Active != nil && *reply.Active != (reply.Status == "") {
			return malformed("%s: rev %q, or status %q", route, reply.Rev, reply.Status)
		}
		q.Hidden = reply.Status
	}
	return nil
}

type countsRequest struct {
	Posts       []string `json:"posts,omitempty"`
	Accounts    []string `json:"accounts,omitempty"`
	Collections []string `json:"collections,omitempty"`
}

// counts returns Larkfeed's answers by the keys of Tally.
func (r *recorder) counts(ctx context.Context, node int, req countsRequest) (Call, map[string]int64) {
	var reply struct {
		Posts       map[string]struct{ Likes, Reposts int64 }
		Accounts    map[string]struct{ Followers int64 }
		Collections map[string]int64
	}
	call, ok := r.call(ctx, node, func() error {
		body, err := json.Marshal(req)
		if err != nil {
			return err
		}
		return r.sendJSON(ctx, node, http.MethodPost, "/larkfeed/counts", body, &reply)
	})
	if !ok {
		return call, nil
	}
	counts := map[string]int64{}
	for uri, n := range reply.Posts {
		counts["likes "+uri], counts["reposts "+uri] = n.Likes, n.Reposts
	}
	for did, n := range reply.Accounts {
		counts["followers "+did] = n.Followers
	}
	for nsid, n := range reply.Collections {
		counts["records "+nsid] = n
	}
	return call, counts
}

func (r *recorder) readCounts(ctx context.Context, node int) {
	call, counts := r.counts(ctx, node, countsRequest{Collections: Collections[:]})
	if counts == nil {
		return
	}
	read := CountRead{Call: call}
	for i, nsid := range Collections {
		read.Counts[i] = int32(counts["records "+nsid])
	}
	r.note(func(rec *Record) { rec.CountReads = append(rec.CountReads, read) })
}

// probe records the claim, if the node makes it.
func (r *recorder) probe(ctx context.Context, node int, claim Claim) {
	ctx, cancel := context.WithTimeout(ctx, 4*time.Second)
	defer cancel()
	start := now()
	body, err := r.send(ctx, node, http.MethodGet, [...]string{Ready: "/readyz", Spare: "/restartz", Live: "/v1/status"}[claim], nil)
	var status struct{ Staleness struct{ Live bool } }
	if err == nil && (claim != Live || json.Unmarshal(body, &status) == nil && status.Staleness.Live) {
		r.note(func(rec *Record) { rec.Probes = append(rec.Probes, Probe{Call{node, start, now()}, claim}) })
	}
}

func (r *recorder) sample(ctx context.Context, node int) {
	ctx, cancel := context.WithTimeout(ctx, 4*time.Second)
	defer cancel()
	metrics, err := r.send(ctx, node, http.MethodGet, "/metrics", nil)
	if err != nil {
		return
	}
	metric := func(name string) float64 {
		_, rest, _ := strings.Cut(string(metrics), "\natmirror_"+name+" ")
		text, _, _ := strings.Cut(rest, "\n")
		value, _ := strconv.ParseFloat(text, 64) // zero if the node left it out
		return value
	}
	s := Sample{node, now(), metric("ready") == 1, metric("cluster_balanced") == 1, int64(metric("data_bytes"))}
	r.note(func(rec *Record) { rec.Samples = append(rec.Samples, s) })
}
