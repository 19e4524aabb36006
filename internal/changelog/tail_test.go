package changelog_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
)

// recentIsAsStored reports whether the tail after a position is in memory.
func recentIsAsStored(t *testing.T, s *changelogtest.Shard, after uint64) bool {
	recent, ok := changelog.RecentTail(&s.Recent, after)
	if ok {
		stored, err := changelog.ReadTail(s.View, after)
		require.NoError(t, err)
		require.Equal(t, stored, recent)
	}
	return ok
}

func TestATailComesFromMemoryUntilTheLogChangesOtherwise(t *testing.T) {
	t.Parallel()
	db := changelogtest.NewStore(t)
	commit := func(s *changelogtest.Shard, size int) uint64 {
		s.Change(app.Commit, "did:web:a.test", records{"a.b.c/1": changelogtest.Text(strings.Repeat("x", size))})
		return s.State("did:web:a.test").InLog.Last
	}
	update := func(s *changelogtest.Shard, fn func(changelog.Update)) {
		s.Update(func(u changelog.Update, _ *changelog.Consumers) { fn(u) })
	}
	shard := 0
	for name, upset := range map[string]func(s *changelogtest.Shard, last uint64){
		"a deletion": func(s *changelogtest.Shard, last uint64) {
			update(s, func(u changelog.Update) { u.DeleteChange(last) })
		},
		"a replacement": func(s *changelogtest.Shard, last uint64) {
			update(s, func(u changelog.Update) { u.PutChange(last, []byte("other")) })
		},
		"a trim": func(s *changelogtest.Shard, last uint64) {
			update(s, func(u changelog.Update) {
				_, err := u.TrimChanges(s.View, 0, last)
				assert.NoError(t, err)
			})
		},
		"a snapshot": func(s *changelogtest.Shard, _ uint64) {
			s.Recent.Serving(false)
			s.Recent.Serving(true)
		},
		"many bytes": func(s *changelogtest.Shard, _ uint64) {
			for i := range 10 {
				commit(s, 5000+i)
			}
		},
		"no reader": func(s *changelogtest.Shard, _ uint64) {
			for range 2000 {
				update(s, func(changelog.Update) {})
			}
		},
	} {
		shard++
		s := changelogtest.Lead(t, db, shard, changelog.Era{Cluster: 1})
		require.False(t, recentIsAsStored(t, s, commit(s, 1)), "nobody has asked before")
		first, last := commit(s, 2), commit(s, 3)
		require.True(t, recentIsAsStored(t, s, first))
		upset(s, last)
		require.False(t, recentIsAsStored(t, s, first), name)
		last, _ = commit(s, 4), commit(s, 5)
		require.True(t, recentIsAsStored(t, s, last), name)
	}
}
