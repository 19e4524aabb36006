package actor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARowOfFormat2OwesALookupIfItsIdentityHasChanged(t *testing.T) {
	for retired, owes := range map[Marks]bool{"": false, "12345678": true} {
		s := State{Key: "key", IdentityEvidence: IdentityEvidence{Origin: FromExport}}
		s.Adopt(OldRow{Format: 2, Retired: retired})
		require.Equal(t, owes, s.owesLookup())
		require.Equal(t, !owes, s.trusted())
	}
}

func TestARowOfFormat2ThatWaitsForItsLoadCountsAsChosen(t *testing.T) {
	for s, tracked := range map[State]bool{
		{Known: true}: true,
		{Class: Hot, IdentityEvidence: IdentityEvidence{Origin: FromDocument}}:    true,
		{Class: Backfill, IdentityEvidence: IdentityEvidence{Origin: FromExport}}: false,
	} {
		s.Adopt(OldRow{Format: 2})
		require.Equal(t, tracked, s.Tracked)
	}
}
