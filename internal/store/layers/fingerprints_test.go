package layers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/storetest"
)

func TestMergesChangeNoFingerprint(t *testing.T) {
	m := NewAppModel(storetest.NewDisk(t, 1)).Lead()
	all := func() (rows []Fingerprint) {
		for from := []byte{}; from != nil; {
			run, next, err := Fingerprints(m.View, from, nil, time.Now())
			require.NoError(t, err)
			rows, from = append(rows, run...), next
		}
		return rows
	}
	for repo := range uint32(6) {
		m.Draft(1+repo%3, 4000, 1).Publish()
	}
	purge := m.Begin(3)
	purge.Purge()
	purge.Publish()
	m.Lead()
	before := all()
	require.NotEmpty(t, before)
	digests, published, err := Digests(m.View, nil, 1000, true, time.Now())
	require.NoError(t, err)
	require.Greater(t, len(digests), 1)
	differing := func() []int {
		places, err := Differing(m.View, nil, digests, published, time.Now())
		require.NoError(t, err)
		return places
	}
	m.MergeRange(1, 4)
	require.Equal(t, before, all())
	require.Empty(t, differing())
	m.MergeAll()
	require.Equal(t, before, all())
	require.Empty(t, differing())

	first, _, err := Digests(m.View, nil, 1, true, time.Now())
	require.NoError(t, err)
	require.Len(t, first, 1)
	require.NotNil(t, first[0].To, "more rows follow")
	digests[1].Sum++
	require.Equal(t, []int{1}, differing())
	m.Draft(1, 10, 1).Publish()
	require.NotEqual(t, before, all())
	require.Equal(t, []int{1}, differing(), "the open layer does not count")
	m.Lead()
	m.Draft(2, 4000, 1).Publish()
	require.Equal(t, []int{1}, differing(), "nor do later layers")
	m.MergeAll()
	require.Greater(t, len(differing()), 1)
}

// A node of version 7 sends no number of layers, and ignores one.
func TestDigestsForVersion7CoverTheOpenLayer(t *testing.T) {
	m := NewAppModel(storetest.NewDisk(t, 1)).Lead()
	m.Draft(1, 4000, 1).Publish()
	m.Draft(2, 10, 1).Publish()
	digests, published, err := Digests(m.View, nil, 1000, false, time.Now())
	require.NoError(t, err)
	require.Zero(t, published)
	differing := func() []int {
		places, err := Differing(m.View, nil, digests, 0, time.Now())
		require.NoError(t, err)
		return places
	}
	require.Empty(t, differing())
	m.Draft(2, 10, 1).Publish()
	require.NotEmpty(t, differing())
}
