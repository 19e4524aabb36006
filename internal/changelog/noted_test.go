package changelog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
)

func TestConsumersOfManyNamedReposFitInOneEntry(t *testing.T) {
	cs, o := &Consumers{byName: map[string]*consumer{}}, Opening{}
	for i := range 10_000 {
		o.DIDs = append(o.DIDs, fmt.Sprint("did:web:", i))
	}
	update := func() Update { return Update{Writes: store.Shard(0).NewWrites(), Header: new(store.Header)} }
	for i := range 200 {
		c := new(consumer)
		cs.byName[fmt.Sprint(i)] = c
		cs.noteNeeds(update(), c, o)
	}
	u := update()
	cs.putAll(u)
	require.Less(t, u.Len(), 3<<20)
	require.Len(t, cs.byName["0"].Repos, len(o.DIDs))
}
