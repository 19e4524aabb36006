package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
)

func TestOnlyAnUnchangedRowIsExpected(t *testing.T) {
	const did, host = "did:plc:one", "https://one.test"
	var e expected
	matches := func(did, host string, c actor.Claim) bool {
		_, ok := e.match(did, host, c)
		return ok
	}
	held := actor.Repo{DID: did, State: actor.State{ID: 7, Host: host, Rev: 5, Root: atp.SumCID(atp.CodecCBOR, nil)}}
	same := actor.Claim{Active: true, Rev: 5}
	e.learn(&held, e.mark())
	id, ok := e.match(did, host, same)
	require.True(t, ok)
	require.EqualValues(t, 7, id)
	require.False(t, matches(did, host, actor.Claim{Active: true, Rev: 6}))
	require.True(t, matches(did, host, actor.Claim{Active: true, Rev: 5, Head: held.Head()}))
	require.False(t, matches(did, host, actor.Claim{Active: true, Rev: 5, Head: held.Head() + 1}))
	require.False(t, matches(did, host, actor.Claim{Rev: 5}))
	require.False(t, matches(did, "https://two.test", same))
	require.False(t, matches("did:plc:two", host, same))

	mark, hidden := e.mark(), held
	hidden.Status = actor.Deactivated
	e.saved(&hidden)
	require.False(t, matches(did, host, same), "the account has returned")
	e.learn(&held, mark)
	require.False(t, matches(did, host, same), "a read that a write overtook was believed")
}
