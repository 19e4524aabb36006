package shard

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/hosts/sweep"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

const listedHostName = "https://listed.test"

// withLoaded runs a leader that has loaded so many repos from one host, and remembers none of them.
func withLoaded(t *testing.T, repos int, test func(t *testing.T, l *Leader, rows []sweep.Listed)) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := leadAlone(t, mute{}, directory{})
		dids, rows := make([]string, repos), make([]sweep.Listed, repos)
		for i := range rows {
			dids[i], rows[i] = verifytest.DID(i), sweep.Listed{DID: verifytest.DID(i), Active: true, Rev: 5}
		}
		require.NoError(t, l.each(t.Context(), dids, func(_ int, r *repo) {
			r.Known, r.Host, r.Rev, r.Root = true, listedHostName, 5, atp.SumCID(atp.CodecCBOR, nil)
		}))
		synctest.Wait()
		clear(l.expected.rows)
		test(t, l, rows)
	})
}

func TestOnlyWhatAWholeListingHasLeftOutIsAskedAbout(t *testing.T) {
	withLoaded(t, 1200, func(t *testing.T, l *Leader, rows []sweep.Listed) {
		shown, err := l.Listed(t.Context(), listedHostName, rows[:100])
		require.NoError(t, err)
		require.EqualValues(t, len(rows), shown.Last)
		for _, c := range []struct {
			end   sweep.End
			asked int
		}{{sweep.End{}, 0}, {sweep.End{Shown: roaring.BitmapOf(shown.Repos...), Last: shown.Last}, 1100}, {sweep.End{Last: math.MaxUint32}, 1200}} {
			require.NoError(t, l.ListingEnded(t.Context(), listedHostName, c.end))
			for i, row := range rows {
				s, err := l.view.State(row.DID)
				require.NoError(t, err)
				_, wanted := s.Wanted()
				require.Equal(t, i >= len(rows)-c.asked, wanted)
			}
		}
	})
}

func TestANewLeaderScansItsStatesOnlyOnceListingsNeedMany(t *testing.T) {
	withLoaded(t, 3*scanStep, func(t *testing.T, l *Leader, rows []sweep.Listed) {
		for _, c := range []struct{ listed, known int }{{10, 10}, {scanAfterLeast + 10, len(rows)}} {
			_, err := l.Listed(t.Context(), listedHostName, rows[:c.listed])
			require.NoError(t, err)
			time.Sleep(time.Second)
			known := slices.DeleteFunc(slices.Clone(rows), func(row sweep.Listed) bool {
				_, ok := l.expected.match(row.DID, listedHostName, actor.Claim{Active: true, Rev: 5})
				return !ok
			})
			require.InDelta(t, c.known, len(known), 3) // Two DIDs can share a slot.
		}
	})
}

func TestAScanBelievesNoStateThatAWriteHasOvertaken(t *testing.T) {
	var e expected
	e.watch(map[uint32]bool{})
	old := actor.Repo{DID: "did:plc:one", State: actor.State{ID: 7, Host: listedHostName, Rev: 5, Root: atp.SumCID(atp.CodecCBOR, nil)}}
	moved := old
	moved.Host = ""
	e.saved(&moved)
	e.scanned(&old)
	_, ok := e.match(old.DID, listedHostName, actor.Claim{Active: true, Rev: 5})
	require.False(t, ok)
}
