package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/shardbackup"
)

func TestTheFullestCopyOfAShardIsChosen(t *testing.T) {
	type held struct {
		grade
		repos  int64
		logged uint64
	}
	backup, holes := held{grade{applied: 1}, 100, 5}, harm{losesApps: true, losesLog: true}
	for name, c := range map[string]struct {
		later held
		wins  bool
	}{
		"whole, with fewer repos":            {held{grade{}, 90, 9}, true},
		"with holes":                         {held{grade{harm: holes}, 99, 5}, false},
		"with holes, and changes":            {held{grade{harm: holes}, 99, 9}, true},
		"with holes, and yet more repos":     {held{grade{harm: holes}, 101, 5}, true},
		"a damaged repo, and the apps' rows": {held{grade{harm: harm{damagedRepos: 1}}, 100, 9}, true},
		"a damaged repo, and no change":      {held{grade{harm: harm{damagedRepos: 1}}, 100, 5}, false},
		"no labels, and no change":           {held{grade{harm: harm{losesLabels: true}}, 100, 5}, false},
	} {
		var stored Loss
		stored.addShard(3, c.later.grade, false)
		c.later.grade = stored.grade(3, 2)
		for _, copies := range [][]held{{backup, c.later}, {c.later, backup}} {
			best, _, err := fullest(copies, func(h held) grade { return h.grade }, func(h held) (store.Header, error) {
				return store.Header{Repos: store.Tallies{store.InSync: h.repos}, Changes: store.ChangeLog{Bytes: h.logged}}, nil
			})
			require.NoError(t, err)
			require.Equal(t, c.wins, best == c.later, name)
		}
	}
}

func TestASalvageCountsAndNamesLostLabels(t *testing.T) {
	tag := store.Shard(0).LabelKey(0)[2]
	sound, damaged := survivor{Survey: &shardbackup.Survey{}}, survivor{Survey: &shardbackup.Survey{Tags: []byte{tag}}}
	require.Negative(t, sound.grade().compare(damaged.grade()))
	var loss Loss
	loss.add(3, damaged)
	require.Len(t, loss.Warnings(), 1)
	require.Contains(t, loss.Warnings()[0], "labels in shards [3]")
}
