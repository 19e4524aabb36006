package collections

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFilter(t *testing.T) {
	f, err := Parse([]string{" app.bsky.graph.* ", "", "app.bsky.feed.post", "app.bsky.feed.post"})
	require.NoError(t, err)
	require.Equal(t, Filter{"app.bsky.feed.post", "app.bsky.graph.*"}, f)
	for name, want := range map[string]bool{
		"app.bsky.feed.post": true, "app.bsky.feed.postgate": false,
		"app.bsky.graph.follow": true, "app.bsky.graphs.follow": false,
	} {
		require.Equal(t, want, f.Match(name), name)
	}

	all, err := Parse([]string{"app.bsky.feed.post", "*"})
	require.NoError(t, err)
	require.True(t, all.Match("com.example.thing"))

	for _, bad := range []string{"post", "app.*.post", "app.bsky.feed.post/1", "app..*", "a.b.c d.e.f"} {
		_, err := Parse([]string{bad})
		require.ErrorContains(t, err, bad)
	}
}

func TestANarrowerFilterMustOverlap(t *testing.T) {
	kept := Filter{"app.bsky.feed.post", "app.bsky.graph.*"}
	for pattern, overlaps := range map[string]bool{
		"app.bsky.feed.post": true, "app.bsky.*": true, "app.bsky.feed.*": true, "app.bsky.graph.follow": true, "app.bsky.graph.list.*": true,
		"app.bsky.feed.like": false, "app.bsky.feed.post.*": false, "com.example.*": false,
	} {
		require.Equal(t, overlaps, kept.CheckOverlap(Filter{"app.bsky.feed.post", pattern}) == nil, pattern)
		require.NoError(t, Filter{}.CheckOverlap(Filter{pattern}))
	}
}
