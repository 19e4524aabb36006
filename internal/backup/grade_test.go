package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/shardbackup"
)

func TestAWholeCopyBeatsALaterDamagedOne(t *testing.T) {
	for name, c := range map[string]struct {
		later harm
		wins  bool
	}{
		"whole":              {harm{}, true},
		"without its log":    {harm{losesLog: true}, true},
		"with holes":         {harm{losesApps: true, losesLog: true}, false},
		"and without orders": {harm{losesApps: true, losesLog: true, losesExclusions: true}, false},
		"a damaged repo":     {harm{damagedRepos: 1}, false},
		"no labels":          {harm{losesLabels: true}, false},
	} {
		var stored Loss
		stored.addShard(3, grade{harm: c.later})
		backup, later := grade{applied: 1}, stored.grade(3, 2)
		for _, copies := range [][]grade{{backup, later}, {later, backup}} {
			var loss, other Loss
			require.Equal(t, c.wins, copies[choose(3, copies, soundestFirst, &loss)] == later, name)
			require.Equal(t, c.wins, loss.Passed == nil, name)
			require.Equal(t, c.later.losesExclusions, loss.Exclusions, name)
			require.Equal(t, later, copies[choose(3, copies, latestFirst, &other)], name)
			require.Equal(t, stored, other, name)
		}
	}
}

func TestASalvageCountsAndNamesLostLabels(t *testing.T) {
	tag := store.Shard(0).LabelKey(0)[2]
	sound, damaged := survivor{Survey: &shardbackup.Survey{}}, survivor{Survey: &shardbackup.Survey{Tags: []byte{tag}}}
	require.Negative(t, soundestFirst(sound.grade(), damaged.grade()))
	var loss Loss
	loss.add(3, damaged)
	require.Len(t, loss.Warnings(), 1)
	require.Contains(t, loss.Warnings()[0], "labels in shards [3]")
}
