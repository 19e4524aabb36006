package actor

import (
	"testing"
	"time"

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

func TestOnlyARecentChangeOrACopyWithoutTheKeyIsLookedUpAfterAnUpgrade(t *testing.T) {
	d := followedRig(t)
	require.False(t, d.MayHoldATheft(d.w))
	for _, signs := range []bool{true, false} {
		if signs {
			d.deliver(d.change(d.rotate)...)
		} else {
			d.change(d.rotateQuietly)
		}
		d.catchUp()
		require.True(t, d.MayHoldATheft(d.w))
		d.run(8 * 24 * time.Hour)
		require.Equal(t, !signs, d.MayHoldATheft(d.w))
	}
}
