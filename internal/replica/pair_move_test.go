package replica

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/replica/raftlog"
)

// rationed loses all that goes to a node after so many more batches.
type rationed struct {
	Transport
	left sync.Map // node to *atomic.Int32
}

func (r *rationed) allow(to *machine, batches int) {
	left := new(atomic.Int32)
	left.Store(int32(batches))
	r.left.Store(to.up().ID(), left)
}

func (r *rationed) Send(ctx context.Context, to uint64, lane Lane, batch []byte) error {
	if left, ok := r.left.Load(to); ok && left.(*atomic.Int32).Add(-1) < 0 {
		return nil
	}
	return r.Transport.Send(ctx, to, lane, batch)
}

// The leader is lost at each point of moving its partner's vote, and both ends of the move are told to go on.
func TestOneEndOfAMoveOutlivesTheOtherVoter(t *testing.T) {
	t.Parallel()
	const most = 6
	for i := range most * most * 2 {
		toOld, toNew, newFirst := i%most, i/most%most, i >= most*most
		t.Run(fmt.Sprint(toOld, toNew, newFirst), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { loseTheLeaderMidMove(t, toOld, toNew, newFirst) })
		})
	}
}

// checkALaterTermAtTheOldEnd supposes that the lost leader was elected once more, and that only the old end has that term's first entry.
func checkALaterTermAtTheOldEnd(t *testing.T, lost uint64, from, to *machine) {
	from.up().wait(4 * silentTicks)
	old, own := from.status(0), to.status(0)
	if !own.Changing || own.Commit == own.Last.Index || old.Last != own.Last {
		return
	}
	heir := Heir{Node: from.up().ID(), Commit: old.Commit, Last: raftlog.Position{Term: old.Term + 1, Index: old.Last.Index + 1}}
	g := to.up().group(0)
	require.NoError(t, g.await(t.Context(), func() (bool, error) {
		assert.True(t, g.holdsAllMidMove(lost, heir))
		heir.Commit = heir.Last.Index
		assert.False(t, g.holdsAllMidMove(lost, heir), "the old end has gone on")
		return true, nil
	}))
}

func loseTheLeaderMidMove(t *testing.T, toOld, toNew int, newFirst bool) {
	net, links := newNetwork(t), new(rationed)
	net.configure = func(cfg *Config) { links.Transport, cfg.Transport = cfg.Transport, links }
	lost := net.add(1)[0]
	var survivals atomic.Int32
	net.configure = func(cfg *Config) {
		cfg.Logger = slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == "heir" {
				survivals.Add(1)
			}
			return a
		}}))
	}
	ends := net.add(2)
	found(t, 1, lost, ends[0])
	net.onLeader(0, addLearner(ends[1]))
	net.onLeader(0, transferTo(lost))
	net.set(0, "a", []byte("1"))
	ends[1].shows(0, "a", "1")

	links.allow(ends[0], toOld)
	links.allow(ends[1], toNew)
	id := lost.up().ID()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_ = lost.up().Promote(ctx, 0, ends[1].up().ID(), ends[0].up().ID()) // It gets as far as its batches allow.
	crash(killed, lost)
	checkALaterTermAtTheOldEnd(t, id, ends[0], ends[1])
	if newFirst {
		slices.Reverse(ends)
	}
	for range 2 {
		ends[0].up().wait(4 * silentTicks)
		var heirs []Heir // Both orders rest on one survey.
		for _, m := range ends {
			heirs = append(heirs, Heir{Node: m.up().ID(), Term: m.status(0).Term, Commit: m.status(0).Commit, Last: m.status(0).Last})
		}
		for i, m := range ends {
			if err := m.up().Survive(t.Context(), 0, id, heirs[1-i]); err != nil {
				require.ErrorIs(t, err, errNoSurvivor)
			}
		}
	}
	require.EqualValues(t, 1, survivals.Load())
	net.set(0, "b", []byte("2"), ends...)
	for _, m := range ends {
		m.shows(0, "a", "1")
		m.shows(0, "b", "2")
		require.ElementsMatch(t, []uint64{ends[0].up().ID(), ends[1].up().ID()}, m.status(0).Voters)
	}
}
