package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestAProposalThatIsTooLargeEndsOnlyItsLead(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	m := net.add(1)[0]
	found(t, 1, m)
	_, lead := net.leader(0)
	lead.Propose(setting(0, "large", make([]byte, MaxEntryBytes)), func() { t.Error("it was applied") })
	lead.Propose(setting(0, "next", []byte("1")), func() { t.Error("what followed it was applied") })
	require.Error(t, lead.Context().Err())
	net.set(0, "a", []byte("1"))
	require.True(t, m.up().view(0, func(v *pebble.Snapshot) { require.Empty(t, get(v, key(0, "next"))) }))
}
