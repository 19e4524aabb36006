package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestARestoreIsDatedUnlessEarlierOnesMayHavePassedTheDate(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	first := rewound(Info{Began: now.Add(-400 * day)}, now)
	require.True(t, IsDate(first))
	require.Equal(t, first, rewound(Info{Began: now, Rewound: 100 * day}, now))
	require.Equal(t, first+time.Second, rewound(Info{Began: now, Rewound: first}, now.Add(time.Second)))
	require.Greater(t, rewound(Info{Began: now, Rewound: first}, now.Add(-day)), first, "the clock is behind")
	require.Equal(t, 201*day, rewound(Info{Began: now, Rewound: 200 * day}, now))
	require.False(t, IsDate(400*day))
}

func TestRestoresRiseAlsoAfterThoseOfEarlierReleasesCameTo150Days(t *testing.T) {
	testenv.ExpectFailure(t, func(t *testing.T) {
		const day = 24 * time.Hour
		now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
		newer, older := Info{Began: now, Rewound: 200 * day}, Info{Began: now.Add(-day), Rewound: 160 * day}
		require.Greater(t, rewound(older, now.Add(day)), rewound(newer, now), "Tap's ids fall")
	})
}
