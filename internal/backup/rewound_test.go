package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryRestoreIsDated(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	first := rewound(Info{Began: now.Add(-400 * day)}, now)
	require.True(t, IsDate(first))
	require.Equal(t, first, rewound(Info{Began: now, Rewound: 100 * day}, now))
	require.Equal(t, first+time.Second, rewound(Info{Began: now, Rewound: first}, now.Add(time.Second)))
	require.Greater(t, rewound(Info{Began: now, Rewound: first}, now.Add(-day)), first, "the clock is behind")
	for sum := time.Duration(0); sum < 500*day; sum += day {
		once := rewound(Info{Began: now, Rewound: sum}, now)
		require.True(t, IsDate(once) && DateOf(once).Equal(now))
		require.Equal(t, once+day, rewound(Info{Began: now, Rewound: once}, now.Add(day)))
		require.Less(t, firstID(once), int64(1)<<53)
		if sum+day < 290*day {
			require.Greater(t, firstID(once), firstID(sum+day), "the ids have fallen below the backup's own")
		}
	}
	require.False(t, IsDate(400*day))
}

// firstID returns about where Tap's ids begin in a cluster.
func firstID(rewound time.Duration) int64 {
	if !IsDate(rewound) {
		return rewound.Milliseconds() * 256_000
	}
	return 2 * DateOf(rewound).Add(IDsAhead(rewound)).UnixMicro()
}

func TestRestoresRiseAlsoAfterThoseOfEarlierReleasesCameTo150Days(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	newer, older := Info{Began: now, Rewound: 200 * day}, Info{Began: now.Add(-day), Rewound: 160 * day}
	require.Greater(t, rewound(older, now.Add(day)), rewound(newer, now), "Tap's ids fall")
	require.Greater(t, firstID(rewound(older, now.Add(day))), firstID(rewound(newer, now)))
}
