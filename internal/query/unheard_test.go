package query

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAMuteRelayMarksTheFirstAnswersAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mute := false
		u := unheard{stored: func() bool { return mute }}
		require.Zero(t, u.gapsOfAnswer())
		for range 2 {
			time.Sleep(time.Minute)
			mute = true
			_, err := u.note(t.Context(), none{})
			require.NoError(t, err)
			require.Equal(t, gapTakedowns, u.gapsOfAnswer())
			time.Sleep(2 * unheardFor)
			require.Equal(t, gapTakedowns, u.gapsOfAnswer())
			time.Sleep(3 * unheardEvery)
			require.Zero(t, u.gapsOfAnswer(), "the others would have told it by now")
		}
	})
}
