package actor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func smallAccount() accountWorld {
	return newSmall[spoken](Operation{Identity: Identity{Key: "a", Host: hostOne}, Made: 1}, false)
}

func deniedAfter(d time.Duration) func(*accountWorld) {
	return func(s *accountWorld) {
		s.pass(d)
		hostAnswers(s, Claim{Status: Deleted, Unlisted: true})
	}
}

func TestOnlyAHostThatHasHadAnAccountWitnessesItsDeletion(t *testing.T) {
	moved := smallAccount().after(moveTo(hostTwo)).after(deniedAfter(time.Second))
	s := moved.after(deniedAfter(time.Hour)).after(deniedAfter(7 * denialLasts))
	require.True(t, s.Loaded() && !s.Served())
	require.True(t, s.after(deniedAfter(7*denialLasts)).wasPurged, "it never came")

	arrived := moved.after(func(s *accountWorld) { hostAnswers(s, Claim{Status: Deactivated}) })
	require.True(t, arrived.after(deniedAfter(time.Second)).wasPurged)

	announced := moved.after(func(s *accountWorld) { s.Account(s.w, Claim{Status: Deleted, Relay: relayA}) }).after(deniedAfter(time.Second))
	require.False(t, announced.wasPurged, "the event may be the last host's")
	require.True(t, announced.after(deniedAfter(maxLag)).wasPurged)
}

func TestAHostsEventOutdatesTheAnswerThatIsOnItsWay(t *testing.T) {
	s := smallAccount().after(func(s *accountWorld) { hostAnswers(s, Claim{Status: Deactivated}) })
	s.HostAnnounced(s.w, Claim{Active: true})
	for _, status := range []string{Takendown, Deactivated} {
		asked := s.Epoch
		s.HostAnnounced(s.w, Claim{Status: status})
		require.True(t, s.Check && s.Epoch != asked)
	}
}

func TestAReturnIsReplayedBeforeAWaitingCommit(t *testing.T) {
	s := smallAccount()
	s.Skipped, s.Inbox, s.Review = s.Skipped.With(1), 1, true
	require.Equal(t, Replay, s.Next(s.w))
	s.Replayed(1, "")
	require.Equal(t, ReviewInbox, s.Next(s.w))
}

func TestAnAccountWhoseDIDNamesNoHostIsPurgedAfterTwoWeeks(t *testing.T) {
	s := newSmall[spoken](Operation{Identity: Identity{Key: "a", Host: hostOne}, Made: 1}, false).after(moveTo(""))
	for hours := 1; hours <= 15*24; hours++ {
		if s = s.after(func(s *accountWorld) { s.pass(time.Hour) }); s.LookupDue() {
			s = s.after((*accountWorld).lookUpHeld)
		}
		require.True(t, s.Loaded() || hours >= 14*24)
	}
	require.False(t, s.Loaded())
}
