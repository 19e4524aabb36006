package layers_test

import (
	"bytes"
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/store/storetest"
	"github.com/larkfeed/atmirror/internal/version"
)

// stagePosts indexes each of a repo's posts under some words, and reports the version that its stage needs. Some tails have zeros.
func stagePosts(m *layers.AppModel, repo uint32) (needed int) {
	c := m.Begin(repo)
	for post := range 300 {
		tail := fmt.Sprintf("%c%c%c@tail", post*37%128, post/128, post*11%128)
		for word := range 1 + post%20 {
			c.IndexEmpty(fmt.Sprintf("%03d", (post+word*word*7)%90) + tail)
		}
	}
	return c.PublishNeeding()
}

func TestAStageKeepsEachPostsKeyOnce(t *testing.T) {
	t.Parallel()
	size := map[bool]int{}
	for _, packs := range []bool{false, true} {
		m := layers.NewAppModel(storetest.NewDisk(t, 1)).Packing(packs).Lead()
		require.Equal(t, packs, stagePosts(m, 1) >= version.Eighth)
		for _, value := range rowsOf(m, kv.TagStage) {
			size[packs] += len(value)
		}
		m.Compare()
		stagePosts(m.Packing(!packs), 2)
		m.Compare()
		m.MergeAll()
		m.Compare()
	}
	require.Less(t, size[true], size[false]/2)
}

func TestABackupLeavesOutAPurgedReposTails(t *testing.T) {
	t.Parallel()
	m := layers.NewAppModel(storetest.NewDisk(t, 1)).Packing(true).Lead()
	m.Fill()
	stagePosts(m, 2)
	chain := backUp(m, nil)
	require.True(t, bytes.Contains(chain.last, []byte("@tail")))
	restored(m, chain).Compare()
	purge := m.Begin(2)
	purge.Purge()
	purge.Publish()
	for _, rows := range []map[layers.Place]string{m.Private, m.Index} {
		maps.DeleteFunc(rows, func(at layers.Place, _ string) bool { return at.Repo == 2 })
	}
	chain = backUp(m, nil)
	require.False(t, bytes.Contains(chain.last, []byte("@tail")))
	after := restored(m, backUp(restored(m, chain).Lead(), nil)).Lead()
	after.MergeAll()
	after.Compare()
}
