package resync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

type fixedWorld struct {
	Leader
	w actor.World
}

func (f *fixedWorld) World() actor.World { return f.w }

func TestAnExportLandsHoweverLongItTakesWhileARelayIsDown(t *testing.T) {
	repo := verifytest.NewRepo("did:web:large.test")
	repo.Commit()
	now := actor.At(repo.Head().Rev.Time())
	r := &actor.Repo{DID: repo.DID, State: actor.State{Known: true, Key: repo.Key()}}
	r.Origin, r.ResolvedAt = actor.FromDocument, now
	leader := &fixedWorld{w: actor.World{Now: now, KeysSince: now}}
	check := (&Job{shard: &Shard{Leader: leader}}).snapshot(nil, repo.Head()).Check
	require.NoError(t, check(r, false))

	leader.w.Now, leader.w.KeysSince = now.Add(time.Minute), now.Add(40*time.Second)
	require.NoError(t, check(r, true))
	r.Distrusted++
	require.ErrorIs(t, check(r, true), actor.ErrNoKey)
}
