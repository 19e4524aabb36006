package check

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachWrongRankingIsCaught(t *testing.T) {
	truth := map[string]int64{"hidden": 9, "a": 5, "b": 3, "c": 1}
	s := scores{truth, truth, map[string]bool{"a": true, "b": true, "c": true}}
	a, b := leader{DID: "a", Followers: 5}, leader{URI: "b", Trend: 3}
	require.NoError(t, s.judge([]leader{a, b}, 3))
	for want, leaders := range map[string][]leader{
		"missing": {a}, "out of order": {b, a}, "twice": {a, a, b},
		"not served": {{DID: "hidden", Followers: 9}, a, b}, "want 5 to 5": {{DID: "a", Followers: 6}, b},
	} {
		require.ErrorContains(t, s.judge(leaders, 3), want)
	}
}
