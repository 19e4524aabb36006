package actor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnAccountThatMovesBeforeItsFirstLoadIsNotCalledDeleted(t *testing.T) {
	s := accountWorld{Repo: Repo{DID: "did:plc:small", State: State{ID: 1, Known: true}}, w: smallAccount().w, exportUp: true}
	moved := s.after(moveTo(hostOne)).after(moveTo(hostTwo)).after(deniedAfter(time.Second))
	require.Equal(t, Deactivated, moved.Status)
	require.Equal(t, Deactivated, moved.after(deniedAfter(denialLasts)).Status)
	require.Equal(t, Deleted, moved.after(deniedAfter(arrivalLasts)).Status, "it never came")
	require.Empty(t, moved.after(func(s *accountWorld) { hostAnswers(s, Claim{Active: true}) }).Status)

	announced := moved.after(func(s *accountWorld) { s.Account(s.w, Claim{Status: Deleted, Relay: relayA}) }).after(deniedAfter(time.Second))
	require.Equal(t, Deactivated, announced.Status, "the event may be the last host's")
	require.True(t, announced.Check)
	require.Equal(t, Deleted, announced.after(deniedAfter(maxLag)).Status)

}

func TestABareDenialOfAnUnloadedAccountOnlyHidesIt(t *testing.T) {
	s := accountWorld{Repo: Repo{DID: "did:plc:small", State: State{ID: 1, Known: true}}, w: smallAccount().w, exportUp: true}.after(moveTo(hostOne))
	deny := func(s *accountWorld) { hostAnswers(s, Claim{Status: Deleted}) }
	announce := func(s *accountWorld) { s.Account(s.w, Claim{Status: Deleted, Relay: relayA}) }
	list := func(s *accountWorld) { s.Listed(s.w, hostOne, Claim{Status: Deleted}) }

	denied := s.after(deny)
	require.Equal(t, Deactivated, denied.Status)
	require.Empty(t, denied.after(func(s *accountWorld) { hostAnswers(s, Claim{Active: true}) }).Status)
	for _, witness := range []func(*accountWorld){announce, list} {
		require.Equal(t, Deleted, denied.after(witness).Status)
		require.Equal(t, Deleted, s.after(witness).after(deny).Status)
	}
}
