package check

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
)

func TestASearchIsHeldAgainstEachTruePost(t *testing.T) {
	const did = "did:web:a.test"
	post := func(rkey string) sim.Record { return sim.Record{Path: []byte(posts + "/" + rkey)} }
	s := &search{words: []string{"red", "fox"}, results: map[string]*atomic.Bool{"at://" + did + "/" + posts + "/found": {}}}
	both, one := words([]byte("A fox, RED!")), words([]byte("red hen"))

	require.NoError(t, s.meet(did, post("found"), one))
	require.ErrorContains(t, s.judge(), "no match")
	require.NoError(t, s.meet(did, post("found"), both))
	require.NoError(t, s.judge())

	require.NoError(t, s.meet(did, post("other"), one))
	require.ErrorContains(t, s.meet(did, post("other"), both), "other is missing")
	malformed := post("other")
	malformed.Odd = true
	require.ErrorContains(t, s.meet(did, malformed, both), "other is missing")
	malformed.Malformed = true
	require.NoError(t, s.meet(did, malformed, both))
	s.cut = true
	require.NoError(t, s.meet(did, post("other"), both), "it may be on a page that was not read")
}
