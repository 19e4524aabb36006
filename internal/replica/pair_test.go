package replica

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheSurvivorOfTwoVotersGoesOnAlone(t *testing.T) {
	demote := func(ctx context.Context, n *node, lost, _ uint64) error { return n.Demote(ctx, 0, lost) }
	promote := func(ctx context.Context, n *node, _, third uint64) error { return n.Promote(ctx, 0, third, 0) }
	for name, tt := range map[string]struct {
		unfinished func(ctx context.Context, n *node, lost, third uint64) error
		restarts   bool
		want       error
	}{
		"at rest":            {},
		"during a demotion":  {unfinished: demote},
		"during a promotion": {unfinished: promote, want: errNoSurvivor},
		"after a restart":    {restarts: true, want: errNoSurvivor}, // Its disk may be an old copy.
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				net := newNetwork(t)
				machines := net.add(3)
				survivor, lost, third := machines[0], machines[1], machines[2]
				found(t, 1, survivor, lost)
				net.onLeader(0, addLearner(third))
				net.onLeader(0, transferTo(survivor))
				net.set(0, "a", []byte("1"))
				third.shows(0, "a", "1")
				id := lost.up().ID()
				require.ErrorIs(t, survivor.up().Survive(t.Context(), 0, id), errNoSurvivor, "the other voter is in reach")

				net.isolate(lost)
				if tt.unfinished != nil {
					require.Error(t, tt.unfinished(t.Context(), survivor.up(), id, third.up().ID()))
				}
				if tt.restarts {
					survivor.stop()
					survivor.start()
				}
				survivor.up().wait(4 * silentTicks)
				require.ErrorIs(t, survivor.up().Survive(t.Context(), 0, id), tt.want)
				if tt.want != nil {
					return
				}
				net.set(0, "b", []byte("2"), survivor)
				net.heal()
				crash(powerLoss, survivor)
				survivor.start()
				net.set(0, "c", []byte("3"), survivor)
				for name, value := range map[string]string{"a": "1", "b": "2", "c": "3"} {
					third.shows(0, name, value)
				}
				require.Nil(t, lost.up().Lead(0))
			})
		})
	}
}

// The only voter commits by itself until it has applied the change that adds a second.
func TestAVoterThatIsOnlyJustJoiningIsNoSurvivor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := newNetwork(t)
		machines := net.add(2)
		lost, joining := machines[0], machines[1]
		found(t, 1, machines...)
		net.set(0, "a", []byte("1"))
		joining.shows(0, "a", "1")
		id, g := lost.up().ID(), joining.up().group(0)
		lost.stop()
		joining.up().wait(4 * silentTicks)
		require.NoError(t, g.await(t.Context(), func() (bool, error) {
			settled := g.members
			defer func() { g.members = settled }()
			assert.True(t, g.inEveryQuorumWith(id))
			g.members.Outgoing = []uint64{id}
			assert.False(t, g.inEveryQuorumWith(id))
			return true, nil
		}))
	})
}
