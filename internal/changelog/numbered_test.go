package changelog_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
)

// newTap returns a keeper that reads as Tap's channel does.
func newTap(t *testing.T, s *changelogtest.Shard) *keeper {
	k := &keeper{t: t, shard: s, held: map[string]map[string]bool{}, hidden: map[string]bool{}}
	require.NoError(t, k.connectAsTap())
	return k
}

func (k *keeper) connectAsTap() error {
	opened, err := k.shard.Open(changelog.Opening{Name: "keeper", Numbered: true})
	k.req = changelog.Request{
		Consumer: opened.Consumer, Connection: opened.Connection, From: opened.From,
		Filter: changelog.Filter{Detail: changelog.New}, Numbered: true, NoDeletes: true, MaxBytes: 1,
	}
	return err
}

func TestTapHearsOfARepoThatItWasSentAndCannotReadAgain(t *testing.T) {
	for name, then := range map[string]func(*changelogtest.Shard){
		"a deletion": func(s *changelogtest.Shard) { purge(s, alice, actor.Deleted); eraseAll(t, s) },
		"a takedown": func(s *changelogtest.Shard) {
			setStatus(s, alice, actor.Takendown)
			s.Change(app.Status, alice, nil)
		},
		"a repair": func(s *changelogtest.Shard) { s.Repair(alice) },
	} {
		for _, early := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", read before it: ", early), func(t *testing.T) {
				s := newShard(t)
				s.Change(app.Snapshot, alice, numbered(0, 300, 1000))
				k := newTap(t, s)
				k.readToEnd()
				s.Change(app.Snapshot, alice, numbered(100, 500, 1000))
				damage(s, alice)
				require.NoError(t, k.connectAsTap())
				for k.req.From.Loads == 0 || early && k.read() {
					k.read()
				}
				then(s)
				k.readToEnd()
				require.NoError(t, k.err)
				if require.Equal(t, name != "a repair", k.hidden[alice]); name == "a repair" {
					k.requireExact(alice)
				}
			})
		}
	}
}

func TestTapIsStoppedByAResyncThatMayLackDeletesUntilItIsResumed(t *testing.T) {
	s := newShard(t)
	s.Change(app.Snapshot, alice, numbered(0, 2, 1))
	k := newTap(t, s)
	k.readToEnd()
	k.ack()
	for round := range 2 {
		damage(s, alice)
		s.Resync(alice, numbered(2+4*round, 6+4*round, 1))
		k.readToEnd()
		require.ErrorIs(t, k.err, changelog.ErrLapsed)
		require.ErrorIs(t, k.connectAsTap(), changelog.ErrLapsed)
		_, err := s.Open(changelog.Opening{Name: fmt.Sprint("newer", round), Numbered: true})
		require.NoError(t, err)

		s.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, "keeper") })
		require.NoError(t, k.connectAsTap())
		k.readToEnd()
		require.NoError(t, k.err)
	}
}
