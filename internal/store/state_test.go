package store

import (
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/verify"
)

// A field that is added to actor.State but not to the codec fails here.
func TestEveryFieldOfTheStateIsStored(t *testing.T) {
	var whole actor.State
	for _, field := range reflect.VisibleFields(reflect.TypeFor[actor.State]()) {
		if field.Anonymous {
			continue
		}
		var s, back actor.State
		v := reflect.ValueOf(&s).Elem().FieldByIndex(field.Index)
		switch {
		case v.CanInt():
			v.SetInt(math.MinInt64 + int64(field.Index[0]))
		case v.CanUint():
			v.SetUint(math.MaxUint64 - uint64(field.Index[0]))
		case v.Kind() == reflect.Bool:
			v.SetBool(true)
		case v.Kind() == reflect.String:
			v.SetString("\x00\xff" + field.Name)
		case field.Name == "InLog":
			s.InLog = actor.InLog{Load: 1, Last: 2, Hidden: 3, Reason: "r", Had: 4, HadNot: "5", Streamed: 6, Ahead: 7, Untold: true, Retold: true}
		default:
			v.Set(reflect.ValueOf(verify.EmptyRoot))
		}
		require.NoError(t, decodeState(encodeState(&s), &back))
		require.Equal(t, s, back, field.Name)
		reflect.ValueOf(&whole).Elem().FieldByIndex(field.Index).Set(v)
	}
	var back actor.State
	row := encodeState(&whole)
	require.NoError(t, decodeState(append(row, "a later version's field"...), &back))
	require.Equal(t, whole, back)
	require.ErrorIs(t, decodeState(row[:len(row)-1], &back), ErrCorrupt)
}

func (d *disk) state(id uint32) actor.State {
	either := func() bool { return d.rng.IntN(2) == 0 }
	rarely := func() bool { return d.rng.IntN(4) == 0 }
	s := actor.State{
		ID: id, Host: []string{"", "https://a", "https://a.b"}[d.rng.IntN(3)], Class: actor.Class(d.rng.IntN(4)),
		Known: either(), Behind: either(), Check: rarely(), Seeded: rarely(), Review: rarely(),
		Status: []string{"", "", "takendown"}[d.rng.IntN(3)], FetchAt: actor.Time(d.rng.IntN(3) * 1000), Strikes: uint8(d.rng.IntN(2)),
	}
	if either() {
		s.Rev, s.Root = 1, verify.EmptyRoot
	}
	return s
}

// Queues, timers, owners and tallies are all derived from the states.
func TestIndexesFollowTheStates(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, d *disk) {
		states := map[string]actor.State{}
		var total Tallies
		for range 500 {
			id := 1 + d.rng.Uint32N(40)
			did := fmt.Sprintf("did:test:%02d", id)
			old, now := states[did], d.state(id)
			d.write(func(w *Writes) { w.PutState(did, &old, &now) })
			total.Move(&old, &now)
			states[did] = now
		}
		queues, loaded, tallies := map[Queue][]string{}, map[string][]uint32{}, map[string]*Tallies{"": {}, "https://a": {}, "https://a.b": {}}
		timers := map[Timer]bool{}
		var wantTotal Tallies
		for _, did := range slices.Sorted(maps.Keys(states)) {
			s := states[did]
			stored, err := d.State(did)
			require.NoError(t, err)
			require.Equal(t, s, stored)
			_, served, err := d.Owner(s.ID)
			require.NoError(t, err)
			require.Equal(t, s.Served(), served)
			if q, ok := QueueOf(&s); ok {
				queues[q] = append(queues[q], did)
			}
			if s.Loaded() {
				loaded[s.Host] = append(loaded[s.Host], s.ID)
			}
			if at := s.WakeAt(); at != 0 {
				timers[Timer{at, did}] = true
			}
			if s.HasWorkInHand() {
				timers[Timer{atTakeover, did}] = true
			}
			tallies[s.Host].Move(&actor.State{}, &s)
			wantTotal.Move(&actor.State{}, &s)
		}
		require.Equal(t, wantTotal, total)

		haveQueues := map[Queue][]string{}
		require.NoError(t, d.Queues(func(q Queue) {
			for after := ""; ; {
				page, err := d.Wanted(q, after, 2)
				if require.NoError(t, err); len(page) == 0 {
					return
				}
				haveQueues[q], after = append(haveQueues[q], page...), page[len(page)-1]
			}
		}))
		require.Equal(t, queues, haveQueues)
		for from := (Timer{}); len(timers) > 0; {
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
	d := newDisk(t, 1)
	row := func(rev atp.Rev, kind verify.Kind, frame string) InboxRow {
		return InboxRow{InboxKeyOf(&verify.Event{Rev: rev, Kind: kind}, []byte(frame)), actor.Stored{Asked: 7}, []byte(frame)}
	}
	rows := []InboxRow{row(255, verify.KindCommit, "real"), row(255, verify.KindCommit, "forged"), row(255, verify.KindSync, "sync"), row(256, verify.KindCommit, "next")}
	w := d.Shard.NewWrites()
	for _, r := range slices.Backward(rows) {
		w.PutInbox(1, r)
		w.PutInbox(2, r)
	}
	have, err := d.InInbox(1, rows[0].Key, pendingOf(w))
	require.True(t, have && err == nil)
	d.apply(w)
	stored, err := d.Inbox(1, "", 10)
	require.NoError(t, err)
	require.ElementsMatch(t, rows[:2], stored[:2])
	require.Equal(t, rows[2:], stored[2:])
	d.write(func(w *Writes) { require.NoError(t, w.ClearInbox(d.View, 1)) })
	require.Equal(t, len(rows), d.count(kv.TagInbox))
}

func TestAPassVouchesOnlyForTheReposThatItHasReached(t *testing.T) {
	s := &actor.State{Root: verify.EmptyRoot, VerifiedAt: 5}
	p := Scrub{Whole: 10, Began: 20, Running: true, After: "did:test:m"}
	require.EqualValues(t, 20, p.VerifiedAt("did:test:m", s))
	require.EqualValues(t, 10, p.VerifiedAt("did:test:n", s))
	s.Damaged = true
	require.EqualValues(t, 5, p.VerifiedAt("did:test:m", s))
}
