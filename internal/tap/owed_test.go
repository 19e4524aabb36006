package tap

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/handles"
	"github.com/larkfeed/atmirror/internal/store"
)

// storedChecks is an [owedStore] in memory.
type storedChecks struct {
	rows    map[uint64]store.HandleCheck
	handles map[string]string // by DID
	fails   func() bool
}

func (s *storedChecks) put(_ context.Context, checks []store.HandleCheck) error {
	if s.fails() {
		return errors.New("no leader")
	}
	for _, c := range checks {
		if s.rows[c.Slot] = c; c.DID == "" {
			delete(s.rows, c.Slot)
		}
	}
	if s.fails() {
		return errors.New("no answer")
	}
	return nil
}

func (s *storedChecks) list(_ context.Context, from uint64) (page []owedCheck, _ error) {
	for _, slot := range slices.Sorted(maps.Keys(s.rows)) {
		if c := (owedCheck{HandleCheck: s.rows[slot]}); slot >= from && len(page) < 5 {
			if handle := s.handles[c.DID]; isCheckOf(c.HandleCheck, handle) {
				c.Handle = handle
			}
			page = append(page, c)
		}
	}
	return page, nil
}

func TestAStoredCheckIsOfNoOtherHandle(t *testing.T) {
	var c store.HandleCheck
	c.Sum, c.RestOfSum = handleSum("user.example.com")
	require.True(t, isCheckOf(c, "User.example.com"))
	require.True(t, isCheckOf(store.HandleCheck{Sum: c.Sum}, "user.example.com"), "as version 7 stores it")
	for i := range 500_000 {
		require.False(t, isCheckOf(c, fmt.Sprintf("renamed%d.example.com", i)))
	}
}

func TestALateVerdictIsHeldAfterAMove(t *testing.T) {
	r := newRig(t, 1)
	r.stored.handles[alice] = "a.example.com"
	r.append(0, app.Change{Kind: app.Snapshot, DID: alice, Rev: 1, Handle: "a.example.com"})
	require.Equal(t, []string{"active"}, r.after(0))
	require.Empty(t, r.after(checkPatience))
	saved := r.saved()
	r.queue.decide(r.claims[0], true)
	require.Len(t, r.take(new(client)), 1)

	r.move(saved)
	r.append(0, app.Change{Kind: app.Status, DID: alice, Since: 1, Rev: 1, Handle: "a.example.com", Status: "takendown"})
	require.Equal(t, []string{"takendown"}, r.after(0))
	r.move(r.saved())
	require.Equal(t, []string{"takendown"}, r.after(0))
	r.reread()
	r.after(0)
	require.Equal(t, []string{"takendown"}, r.after(r.queue.doubtFor))
}

func TestOnlyTheLatestIdentityEventComesAgainAfterAMove(t *testing.T) {
	r := newRig(t, 1)
	r.move([]uint64{0})
	r.now = r.now.Add(leaseFor)
	status := func(status string) {
		r.append(0, app.Change{Kind: app.Status, DID: alice, Since: 1, Rev: 1, Status: status})
	}
	status("takendown")
	status("")
	r.append(0, app.Change{Kind: app.Commit, DID: alice, Since: 1, Rev: 2}, put(t, atp.Create, "a.b.c/a", map[string]any{}))
	require.Equal(t, []string{"takendown", "active", "create a"}, r.after(0))
	require.Equal(t, []string{"active"}, r.after(r.queue.doubtFor))
	status("takendown")
	require.Equal(t, []string{"takendown"}, r.after(0))
	require.Empty(t, r.after(r.queue.doubtFor))
	require.Equal(t, r.ends, r.saved())
	require.Zero(t, r.queue.unacked)
}

// Memory has room for a fifth of the checks. Sites are silent for hours, and some for good, while handles change, accounts are hidden and hubs stop.
func TestEveryHandleFollowsThoughChecksOutgrowMemoryAndHubsStop(t *testing.T) {
	const accounts, most, step, faultsFor = 80, 16, 20 * time.Second, 600
	defer func(was int) { mostUnchecked = was }(mostUnchecked)
	mostUnchecked = most
	for seed := range uint64(30) {
		rng, r, turn := rand.New(rand.NewPCG(seed, 2)), newRig(t, 1), 0
		stored := &r.stored
		stored.fails = func() bool { return turn < faultsFor && rng.IntN(4) == 0 }
		hidden, dead, told, texts := map[string]bool{}, map[string]bool{}, map[string]string{}, map[uint64]string{}
		change := func(kind app.Kind, did string) {
			c := app.Change{Kind: kind, DID: did, Rev: 1, Handle: stored.handles[did], Status: map[bool]string{true: "takendown"}[hidden[did]]}
			if kind != app.Snapshot {
				c.Since = 1
			}
			r.append(0, c)
		}
		for i := range accounts {
			did := fmt.Sprintf("did:web:%d.example.com", i)
			stored.handles[did], dead[did] = fmt.Sprintf("user%d.example.com", i), i%8 == 0
			change(app.Snapshot, did)
		}
		for ; turn < 4*faultsFor; turn++ {
			faulty, did := turn < faultsFor, fmt.Sprintf("did:web:%d.example.com", rng.IntN(accounts))
			if n := rng.IntN(30); faulty && n == 0 {
				hidden[did] = !hidden[did]
				change(app.Status, did)
			} else if faulty && n == 1 {
				stored.handles[did] = fmt.Sprintf("renamed%d.example.com", turn)
				change(app.Identity, did)
			}
			r.read(0, rng.IntN(20))
			if r.queue.saveOwed(t.Context(), 0, stored) {
				second := *r.renderers[0]
				r.queue.loadOwed(t.Context(), &second, stored)
			}
			require.LessOrEqual(t, len(r.queue.checking), most)
			for list := range r.queue.checks {
				for len(r.queue.checks[list]) > 0 {
					switch c := pop(&r.queue.checks[list]); {
					case r.queue.checking[c.did] != c:
					case c.loose && (hidden[c.did] || stored.handles[c.did] != c.handle):
						r.queue.abandon(c)
					case dead[c.did] || faulty && rng.IntN(40) > 0:
						r.queue.recheck(c)
					default:
						r.queue.decide(c, true)
					}
				}
			}
			for _, e := range r.take(r.client) {
				if first, seen := texts[e.ID]; seen {
					require.Equal(t, first, e.text, "seed %d", seed)
				}
				if texts[e.ID] = e.text; !faulty || rng.IntN(5) > 0 {
					told[e.Identity.DID] = e.Identity.Handle + " " + e.Identity.Status
					r.queue.ack([]uint64{e.ID})
				}
			}
			r.now = r.now.Add(step)
			saved, _ := r.sweep(r.now.Add(-time.Minute))
			if n, stopped := rng.IntN(60), r.queue; faulty && n == 0 {
				r.move(saved)
			} else if faulty && n == 1 {
				r.reread()
				r.queue.inheritChecks(stopped)
			}
		}
		for did, handle := range stored.handles {
			want := handle + " active"
			if hidden[did] {
				want = handles.None + " takendown"
			} else if dead[did] {
				want = handles.None + " active"
			}
			require.Equal(t, want, told[did], "seed %d: %s", seed, did)
		}
		require.Equal(t, r.ends, r.saved())
		for _, c := range stored.rows {
			require.True(t, dead[c.DID], "seed %d: %s", seed, c.DID)
		}
	}
}

// Verdicts come late, accounts are hidden and renamed, and hubs move, while a client takes up to a whole hold over an event.
func TestASlowClientEndsWithEachAccountsLatestIdentity(t *testing.T) {
	const accounts, timeout, slowest, faultsFor = 4, 5, 30, 400
	for seed := range uint64(200) {
		rng, r := rand.New(rand.NewPCG(seed, 3)), newRig(t, 1)
		stored, hidden, told, due := &r.stored, map[string]bool{}, map[string]string{}, map[int][]wireEvent{}
		change := func(kind app.Kind, did string) {
			c := app.Change{Kind: kind, DID: did, Rev: 1, Handle: stored.handles[did], Status: map[bool]string{true: "takendown"}[hidden[did]]}
			if kind != app.Snapshot {
				c.Since = 1
			}
			r.append(0, c)
		}
		for i := range accounts {
			did := fmt.Sprintf("did:web:%d.example.com", i)
			stored.handles[did] = fmt.Sprintf("user%d.example.com", i)
			change(app.Snapshot, did)
		}
		for second := range 3 * faultsFor {
			faulty, did := second < faultsFor, fmt.Sprintf("did:web:%d.example.com", rng.IntN(accounts))
			r.queue.doubtFor, r.queue.checkPatience = (slowest+1)*time.Second, 10*time.Second
			if n := rng.IntN(30); faulty && n == 0 {
				hidden[did] = !hidden[did]
				change(app.Status, did)
			} else if faulty && n == 1 {
				stored.handles[did] = fmt.Sprintf("renamed%d.example.com", second)
				change(app.Identity, did)
			}
			r.read(0, rng.IntN(4))
			if r.queue.saveOwed(t.Context(), 0, stored) {
				renderer := *r.renderers[0]
				r.queue.loadOwed(t.Context(), &renderer, stored)
			}
			for list := range r.queue.checks {
				for range len(r.queue.checks[list]) {
					switch c := pop(&r.queue.checks[list]); {
					case r.queue.checking[c.did] != c:
					case c.loose && (hidden[c.did] || stored.handles[c.did] != c.handle):
						r.queue.abandon(c)
					case faulty && rng.IntN(20) > 0:
						r.queue.checks[list] = append(r.queue.checks[list], c) // Its site has yet to answer.
					default:
						r.queue.decide(c, true)
					}
				}
			}
			for _, e := range r.take(r.client) {
				at := second
				if faulty && rng.IntN(2) == 0 {
					at += rng.IntN(slowest + 1)
				}
				due[at] = append(due[at], e)
			}
			for _, e := range due[second] {
				told[e.Identity.DID] = e.Identity.Handle + " " + e.Identity.Status
				r.queue.ack([]uint64{e.ID})
			}
			r.now = r.now.Add(time.Second)
			saved, _ := r.sweep(r.now.Add(-timeout * time.Second))
			if n, stopped := rng.IntN(60), r.queue; faulty && n == 0 {
				r.move(saved)
			} else if stopped.owes() || faulty && n == 1 {
				r.reread()
				r.queue.inheritChecks(stopped)
			}
		}
		for did, handle := range stored.handles {
			want := map[bool]string{false: handle + " active", true: handles.None + " takendown"}[hidden[did]]
			require.Equal(t, want, told[did], "seed %d: %s", seed, did)
		}
		require.Equal(t, r.ends, r.saved(), "seed %d", seed)
		require.Zero(t, r.queue.unacked, "seed %d", seed)
	}
}
