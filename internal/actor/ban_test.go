package actor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADIDWebOnABannedHostIsStillLookedUp(t *testing.T) {
	s := smallAccount()
	s.DID = "did:web:small.test"
	for range 3 {
		s.lookUpHeld()
		s.Banned(s.w)
		require.False(t, s.LookupDue())
		require.Equal(t, s.w.Now.Add(webExpiry), s.WakeAt())
		s.pass(webExpiry)
		s.Banned(s.w)
		require.True(t, s.LookupDue())
	}
}
