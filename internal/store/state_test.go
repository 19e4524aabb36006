package store_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/storetest"
	"github.com/larkfeed/atmirror/internal/verify"
)

func randomState(d *storetest.Disk, id uint32) actor.State {
	either := func() bool { return d.Rand.IntN(2) == 0 }
	rarely := func() bool { return d.Rand.IntN(4) == 0 }
	s := actor.State{
		ID: id, Host: []string{"", "https://a", "https://a.b"}[d.Rand.IntN(3)], Class: actor.Class(d.Rand.IntN(4)),
		Known: either(), Behind: either(), Check: rarely(), Seeded: rarely(), Review: rarely(),
		Status: []string{"", "", "takendown"}[d.Rand.IntN(3)], FetchAt: actor.Time(d.Rand.IntN(3) * 1000), Strikes: uint8(d.Rand.IntN(2)),
	}
	if either() {
		s.Rev, s.Root = 1, verify.EmptyRoot
	}
	return s
}

// Queues, timers, owners and tallies are all derived from the states.
func TestIndexesFollowTheStates(t *testing.T) {
	storetest.EachSeed(t, 4, func(t *testing.T, d *storetest.Disk) {
		states := map[string]actor.State{}
		var total store.Tallies
		for range 500 {
			id := 1 + d.Rand.Uint32N(40)
			did := fmt.Sprintf("did:test:%02d", id)
			old, now := states[did], randomState(d, id)
			d.Write(func(w *store.Writes) { w.PutState(did, &old, &now) })
			total.Move(&old, &now)
			states[did] = now
		}
		queues, loaded, tallies := map[store.Queue][]string{}, map[string][]uint32{}, map[string]*store.Tallies{"": {}, "https://a": {}, "https://a.b": {}}
		timers := map[store.Timer]bool{}
		var wantTotal store.Tallies
		for _, did := range slices.Sorted(maps.Keys(states)) {
			s := states[did]
			stored, err := d.State(did)
			require.NoError(t, err)
			require.Equal(t, s, stored)
			_, served, err := d.Owner(s.ID)
			require.NoError(t, err)
			require.Equal(t, s.Served(), served)
			if q, ok := store.QueueOf(&s); ok {
				queues[q] = append(queues[q], did)
			}
			if s.Loaded() {
				loaded[s.Host] = append(loaded[s.Host], s.ID)
			}
			if at := s.WakeAt(); at != 0 {
				timers[store.Timer{at, did}] = true
			}
			if s.HasWorkInHand() {
				timers[store.Timer{store.AtTakeover, did}] = true
			}
			tallies[s.Host].Move(&actor.State{}, &s)
			wantTotal.Move(&actor.State{}, &s)
		}
		require.Equal(t, wantTotal, total)

		haveQueues := map[store.Queue][]string{}
		require.NoError(t, d.Queues(func(q store.Queue) {
			for after := ""; ; {
				page, err := d.Wanted(q, after, 2)
				if require.NoError(t, err); len(page) == 0 {
					return
				}
				haveQueues[q], after = append(haveQueues[q], page...), page[len(page)-1]
			}
		}))
		require.Equal(t, queues, haveQueues)
		for from := (store.Timer{}); len(timers) > 0; {
			page, err := d.Timers(from, math.MaxInt64, 1)
			require.NoError(t, err)
			require.True(t, timers[page[0]])
			from = page[0]
			delete(timers, from)
		}
		for host, want := range tallies {
			have, err := d.Tallies(host)
			require.NoError(t, err)
			require.Equal(t, *want, have)
			var repos []uint32
			require.NoError(t, d.HostRepos(host, 0, func(repo uint32) error { repos = append(repos, repo); return nil }))
			require.Equal(t, loaded[host], repos)
		}
	})
}

func TestAForgeryDoesNotReplaceTheFrameThatItImitates(t *testing.T) {
	d := storetest.NewDisk(t, 1)
	row := func(rev atp.Rev, kind verify.Kind, frame string) store.InboxRow {
		return store.InboxRow{store.InboxKeyOf(&verify.Event{Rev: rev, Kind: kind}, []byte(frame)), actor.Stored{Asked: 7}, []byte(frame)}
	}
	rows := []store.InboxRow{row(255, verify.KindCommit, "real"), row(255, verify.KindCommit, "forged"), row(255, verify.KindSync, "sync"), row(256, verify.KindCommit, "next")}
	w := d.Shard.NewWrites()
	for _, r := range slices.Backward(rows) {
		w.PutInbox(1, r)
		w.PutInbox(2, r)
	}
	have, err := d.InInbox(1, rows[0].Key, storetest.PendingOf(w))
	require.True(t, have && err == nil)
	d.Apply(w)
	stored, err := d.Inbox(1, "", 10)
	require.NoError(t, err)
	require.ElementsMatch(t, rows[:2], stored[:2])
	require.Equal(t, rows[2:], stored[2:])
	d.Write(func(w *store.Writes) { require.NoError(t, w.ClearInbox(d.View, 1)) })
	require.Equal(t, len(rows), d.Count(kv.TagInbox))
}

func TestAPassVouchesOnlyForTheReposThatItHasReached(t *testing.T) {
	s := &actor.State{Root: verify.EmptyRoot, VerifiedAt: 5}
	p := store.Scrub{Whole: 10, Began: 20, Running: true, After: "did:test:m"}
	require.EqualValues(t, 20, p.VerifiedAt("did:test:m", s))
	require.EqualValues(t, 10, p.VerifiedAt("did:test:n", s))
	s.Damaged = true
	require.EqualValues(t, 5, p.VerifiedAt("did:test:m", s))
}
