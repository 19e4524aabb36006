package replica

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// confirmed returns each group's value of "a" once the machine has passed one barrier for all, or nil.
func (m *machine) confirmed(groups ...int) (values []string) {
	ctx, cancel := context.WithTimeout(context.Background(), 100*testTick)
	defer cancel()
	if errors.Join(m.up().ConfirmAll(ctx, groups, neverGiveUp)...) != nil {
		return nil
	}
	for _, group := range groups {
		values = append(values, get(m.up().db, key(uint16(group), "a")))
	}
	return values
}

// stopGroups leaves a node's replicas as they are, with no timeout of theirs running. It still answers probes.
func (m *machine) stopGroups(t *testing.T) {
	for _, g := range m.up().allGroups() {
		g.call(func() { <-t.Context().Done() })
	}
	synctest.Wait()
}

func TestABarrierWakesNoGroupAndFailsInADeposedMinority(t *testing.T) {
	for _, voters := range []int{3, 5} {
		synctest.Test(t, func(t *testing.T) {
			net := newNetwork(t)
			machines := net.add(voters)
			found(t, 2, machines...)
			minority, majority := machines[:voters/2], machines[voters/2:]
			for group := range uint16(2) {
				net.set(group, "a", []byte("old"), minority[0])
			}
			for _, m := range minority {
				require.Equal(t, []string{"old", "old"}, m.confirmed(0, 1))
			}
			for _, m := range minority {
				m.stopGroups(t)
				require.NotNil(t, m.confirmed(0, 1))
			}
			for _, m := range majority {
				net.sever(m, minority...)
			}
			for _, m := range minority {
				net.sever(m, majority...)
			}
			net.set(1, "a", []byte("new"), majority...)
			for range 2 { // The others are out of reach, and then they answer with a later term.
				for _, m := range minority {
					require.Nil(t, m.confirmed(1))
				}
				net.heal()
			}
		})
	}
}

func TestABarrierFailsOnAReplicaThatWasRemovedUnawares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := newNetwork(t)
		machines := net.add(3)
		found(t, 1, machines...)
		removed := machines[2]
		net.set(0, "a", []byte("old"))
		removed.shows(0, "a", "old")
		removed.stopGroups(t)
		net.onLeader(0, func(ctx context.Context, n *node) error { return n.Remove(ctx, 0, removed.up().ID()) })
		net.set(0, "a", []byte("new"))
		require.Nil(t, removed.confirmed(0))
	})
}

func TestABarrierGivesUpOnlyTheGroupThatIsSlowToApply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := newNetwork(t)
		machines := net.add(2)
		var stuck atomic.Bool
		net.configure = func(cfg *Config) {
			cfg.OnWrite = func(group uint16, _ []byte) {
				if group == 1 && stuck.Load() {
					<-t.Context().Done()
				}
			}
		}
		slow, errSlow := net.add(1)[0], errors.New("slow")
		found(t, 3, append(machines, slow)...)
		require.NotNil(t, slow.confirmed(0, 1, 2))
		stuck.Store(true)
		net.set(1, "a", []byte("new"))
		require.Equal(t, []error{nil, errSlow, nil}, slow.up().ConfirmAll(t.Context(), []int{0, 1, 2}, func(_ int, behind time.Duration) error {
			if behind > testTick {
				return errSlow
			}
			return nil
		}))
	})
}
