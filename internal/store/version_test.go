package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/version"
)

func TestAStateRowTellsItsVersion(t *testing.T) {
	for i, change := range []func(*actor.State){
		func(*actor.State) {},
		func(s *actor.State) { s.Hosted = true },
		func(s *actor.State) { s.TakenDownAt = 1 },
		func(s *actor.State) { s.ActivatedOn = 1 },
	} {
		old, now, w := NewState(), NewState(), Shard(1).NewWrites()
		now.ID, now.Known = 1, true
		change(&now)
		w.PutState("did:web:a.example", &old, &now)
		require.Equal(t, i > 0, Shard(1).VersionIn(w.Repr()) == version.Sixth, i)
	}
}
