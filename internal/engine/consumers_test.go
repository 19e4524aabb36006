package engine

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/feed"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/sim"
)

// AddConsumer adds a consumer that is granted every repo at once, so that its stream has all that happens from now on.
func (n *Node) AddConsumer(ctx context.Context, name string, spec []byte) error {
	for s := range n.Shards() {
		if _, err := n.OpenConsumer(ctx, s, changelog.Opening{Name: name, Spec: spec}); err != nil {
			return err
		}
		if _, err := n.Grant(ctx, s, name, math.MaxInt32); err != nil {
			return err
		}
	}
	return nil
}

// eachPart reads such a consumer from its last ack to the end.
func (w *world) eachPart(name string, fn func(*changelog.Part)) {
	w.t.Helper()
	for s := range w.node.Shards() {
		opened, err := w.node.OpenConsumer(w.t.Context(), s, changelog.Opening{Name: name, Existing: true})
		require.NoError(w.t, err)
		req := changelog.Request{Consumer: opened.Consumer, Filter: changelog.Filter{Detail: changelog.Full}, From: opened.From, Seen: opened.Head, MaxBytes: 1 << 18}
		for page := (changelog.Page{}); !page.AtEnd; req.From, req.Path, req.Seen = page.Next, page.Path, max(req.Seen, page.Seen) {
			page, err = w.node.ReadChanges(w.t.Context(), s, req)
			require.NoError(w.t, err)
			for _, item := range page.Items {
				part, err := changelog.DecodePart(item.Data)
				require.NoError(w.t, err)
				fn(&part)
			}
		}
	}
}

// holdings is the CIDs that a consumer has, by repo and path.
type holdings map[string]map[string]string

func (h holdings) apply(t *testing.T, part *changelog.Part) {
	if h[part.DID] == nil {
		h[part.DID] = map[string]string{}
	}
	require.NoError(t, part.EachOp(func(op *atp.Op) {
		held, had := h[part.DID][op.Path]
		require.True(t, had == (op.Action != atp.Create) && (!had || held == op.Prev.String()), "%s of %s/%s", op.Action, part.DID, op.Path)
		if h[part.DID][op.Path] = op.CID.String(); op.Action == atp.Delete {
			delete(h[part.DID], op.Path)
		}
	}))
}

// consume returns each repo's records as such a consumer ends up with them.
func (w *world) consume(name string) holdings {
	w.t.Helper()
	repos := holdings{}
	w.eachPart(name, func(part *changelog.Part) { repos.apply(w.t, part) })
	return repos
}

// changesOf returns the kinds of the changes with records that it is sent for a repo.
func (w *world) changesOf(name, did string) (kinds []string) {
	var last atp.Rev
	w.eachPart(name, func(part *changelog.Part) {
		if part.DID == did && part.Rev != last && (part.Kind == app.Commit || part.Kind == app.Snapshot) {
			kinds, last = append(kinds, part.KindName()), part.Rev
		}
	})
	return kinds
}

// follower is a consumer as the feed serves it.
type follower struct {
	w        *world
	options  feed.Options
	held     holdings
	replaced map[string]bool
	times    map[string]timesByPath
}

func (w *world) follower(name string) *follower {
	return &follower{w, feed.Options{Name: name, Spec: feed.Spec{Detail: changelog.Full}}, holdings{}, map[string]bool{}, map[string]timesByPath{}}
}

// readUntil connects with its cursor, reads until done says so, and acks.
func (f *follower) readUntil(done func() bool) error {
	t := f.w.t
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	sub, err := feed.NewService(f.w.node).Open(ctx, f.options)
	if err != nil {
		return err
	}
	defer sub.Close()
	reader := feed.Read(sub, func(_ int, items []changelog.Item) ([]changelog.Item, error) { return items, nil })
	for inside := false; inside || !done(); {
		chunk, _, err := reader.Next(time.After(20 * time.Millisecond))
		if err != nil {
			return err
		}
		for _, item := range chunk.Value {
			part, err := changelog.DecodePart(item.Data)
			require.NoError(t, err)
			if part.Kind == changelog.Replace && !inside {
				f.replaced[part.DID], f.held[part.DID], f.times[part.DID] = true, nil, nil
			}
			f.held.apply(t, &part)
			f.noteTimes(&part)
			inside = item.More
		}
		if cursor := reader.Cursor(); cursor != nil {
			f.options.From = append(feed.Cursor{}, cursor...)
			sub.Ack(cursor)
		}
	}
	return nil
}

// noteTimes fails if an old record has another FirstSeen than it came with.
func (f *follower) noteTimes(part *changelog.Part) {
	if f.times[part.DID] == nil {
		f.times[part.DID] = timesByPath{}
	}
	times := f.times[part.DID]
	require.NoError(f.w.t, part.EachOp(func(op *atp.Op) {
		require.True(f.w.t, op.Action == atp.Create || times[op.Path] == op.FirstSeen, "%s of %s/%s", op.Action, part.DID, op.Path)
		if times[op.Path] = op.FirstSeen; op.Action == atp.Delete {
			delete(times, op.Path)
		}
	}))
}

// has reports whether it holds these repos as their hosts do.
func (f *follower) has(repos ...sim.Repo) bool {
	for _, repo := range repos {
		want := map[string]string{}
		if state := repo.State(); state.Status != sim.StatusDeleted {
			want = truth(f.w.t, repo, atp.Rev(state.Rev))
		}
		if !maps.Equal(f.held[repo.DID()], want) {
			return false
		}
	}
	return true
}

func (f *follower) catchUp() {
	f.w.t.Helper()
	require.NoError(f.w.t, f.readUntil(func() bool { return f.has(f.w.repos()...) }))
}

func (w *world) consumerNamed(name string) Consumer {
	all, err := w.node.Consumers(w.t.Context())
	require.NoError(w.t, err)
	for _, c := range all {
		if c.Name == name {
			return c
		}
	}
	return Consumer{}
}

func (w *world) logBytes() (bytes uint64) {
	for s := range w.node.Shards() {
		h, err := w.node.local(s).Header()
		require.NoError(w.t, err)
		bytes += h.Changes.Bytes
	}
	return bytes
}

func TestAnAbsentConsumerStopsNothingAndHistoryIsNotCopied(t *testing.T) {
	const repos = 100
	network := small(7, repos)
	network.Hosts = []sim.HostGroup{{Count: 2, Latency: sim.Duration(100 * time.Millisecond)}}
	w := newWorld(t, network)
	absent := w.follower("absent")
	require.NoError(t, absent.readUntil(func() bool { return true }))
	w.converge()
	require.True(t, w.consumerNamed("absent").Loading)
	absent.catchUp()
	w.follower("new").catchUp()
	require.Less(t, w.logBytes(), uint64(repos*200), "a load is logged by reference")
}

func TestALapsedConsumerIsRefusedUnlessItTakesReplacements(t *testing.T) {
	w := newWorld(t, small(8, 20), quiet)
	w.converge()
	f := w.follower("slow")
	f.catchUp()
	changed := map[string]bool{}
	for i, kind := range []string{"commits", "commits", "delete"} {
		require.NoError(t, w.net.Inject(sim.Fault{Kind: kind, Repo: strconv.Itoa(i)}))
		changed[w.net.Repo(i).DID()] = true
	}
	w.converge()
	w.start(func(c *Config) { c.LogLimits = shard.LogLimits{Age: time.Millisecond} })
	w.eventually(func() error {
		for s := range w.node.Shards() {
			if h, err := w.node.local(s).Header(); err != nil || h.Changes.Trimmed < h.Changes.Bytes {
				return cmp.Or(err, fmt.Errorf("shard %d has its log still", s))
			}
		}
		return nil
	})
	w.start(func(c *Config) { c.LogLimits = shard.LogLimits{} })
	require.True(t, w.consumerNamed("slow").Lapsed)
	require.ErrorIs(t, f.readUntil(func() bool { return false }), changelog.ErrLapsed)

	f.options.Replace = true
	f.catchUp()
	require.Equal(t, changed, f.replaced)

	require.NoError(t, w.node.DropConsumer(t.Context(), "slow"))
	require.ErrorIs(t, f.readUntil(func() bool { return false }), changelog.ErrUnknownConsumer)
	w.follower("slow").catchUp()
	require.ErrorIs(t, f.readUntil(func() bool { return false }), changelog.ErrLapsed, "a cursor from its earlier life")
}

func TestADeletedPersonLeavesTheLogOnceTheLastConsumerHasAcked(t *testing.T) {
	w := newWorld(t, small(9, 3), quiet, func(c *Config) { c.Apps, c.LogLimits.Grace = nil, time.Millisecond })
	w.converge()
	prompt, slow := w.follower("prompt"), w.follower("slow")
	gone := w.net.Repo(0)
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "commits", Repo: "0", Count: 5}))
	w.converge()
	prompt.catchUp()
	slow.catchUp()
	var records [][]byte
	for _, e := range w.entries(gone.DID()) {
		records = append(records, e.Record)
	}
	stored := func() (found bool) {
		w.eachRow(func(_, value []byte) {
			for _, record := range records {
				found = found || bytes.Contains(value, record)
			}
		})
		return found
	}
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "delete", Repo: "0"}))
	prompt.catchUp()
	time.Sleep(2500 * time.Millisecond) // If that is too short for the leader to look, the test only proves less.
	require.True(t, stored())
	slow.catchUp()
	w.eventually(func() error { return unless(!stored(), "the store still has a record") })
}

func TestADropThatItsNodeLeftHalfDoneIsFinished(t *testing.T) {
	w := newWorld(t, small(10, 3), quiet)
	w.converge()
	w.follower("half").catchUp()
	_, err := w.node.calls.dropConsumer.Call(t.Context(), 2, dropRequest{"half", math.MaxUint64})
	require.NoError(t, err)
	w.start()
	w.eventually(func() error { return unless(w.consumerNamed("half").Name == "", "it is still there") })
	w.follower("half").catchUp()
}
