package actor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARelaysSuspensionKeepsItsStatusThroughEveryCheck(t *testing.T) {
	s := smallAccount()
	s.Account(s.w, Claim{Status: "suspended", Relay: "wss://relay.test"})
	for range 3 {
		s.Decided(s.w, Claim{Active: true}, ByHost)
		require.Equal(t, "suspended", s.Objection())
	}
}
