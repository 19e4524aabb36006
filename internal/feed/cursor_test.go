package feed

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
)

func TestJoinedCursorsGiveEachShardsFurthestPosition(t *testing.T) {
	text := func(cluster string, part Part, logs ...uint64) string {
		c := make(Cursor, len(logs))
		for shard, log := range logs {
			c[shard].Log = log
		}
		return string(Scope{Cluster: cluster, Consumer: "app", Shards: 4, Part: part}.AppendCursor(nil, c))
	}
	whole, odd, even := text("id", Part{}, 5, 6, 7, 8), text("id", Part{1, 2}, 15, 0, 17, 0), text("id", Part{2, 2}, 0, 16, 0, 18)
	for name, c := range map[string]struct {
		pieces []string
		part   Part
		want   []uint64 // nil if they are refused
	}{
		"parts become a whole":          {[]string{odd, even}, Part{}, []uint64{15, 16, 17, 18}},
		"parts become other parts":      {[]string{even, odd}, Part{1, 3}, []uint64{15, 0, 0, 18}},
		"one part has moved on":         {[]string{odd, whole}, Part{}, []uint64{15, 6, 17, 8}},
		"one part has never committed":  {[]string{"", odd}, Part{}, []uint64{15, 0, 17, 0}},
		"one part is from a lost clock": {[]string{text("old", Part{}, 90, 91, 92, 93), odd}, Part{}, []uint64{15, 91, 17, 93}},
		"a part is missing":             {[]string{odd, odd}, Part{}, nil},
		"a part is damaged":             {[]string{whole, even[1:]}, Part{}, nil},
		"nothing":                       {nil, Part{}, nil},
	} {
		got, err := Scope{Cluster: "id", Consumer: "app", Shards: 4, Part: c.part}.ParseCursor(strings.Join(c.pieces, ","))
		require.Equal(t, c.want == nil, err != nil, "%s: %v", name, err)
		for shard, log := range c.want {
			require.Equal(t, log, got[shard].Log, name)
			require.Equal(t, log > 90, got[shard].Timeline != 0, name)
		}
	}
}

func TestARecoveringConsumerOfManyShardsCanAck(t *testing.T) {
	t.Parallel()
	node := newMemNode(t, 2048)
	conn := serve(t, node)("c")
	until(t, conn, hasCursor)
	cursor := make(Cursor, node.Shards())
	for shard := range cursor {
		cursor[shard] = changelog.Position{Log: 1 << 50, Loads: 1 << 20, Stale: 1 << 49, StaleLoads: 1 << 20, Branch: 1 << 31, StaleBranch: 1 << 31, Named: 1 << 49}
	}
	text := Scope{Cluster: node.ClusterID(), Consumer: "c", Shards: node.Shards()}.AppendCursor(nil, cursor)
	require.NoError(t, conn.WriteJSON(map[string]string{"ack": string(text)}))
	require.NoError(t, conn.WriteJSON(map[string]string{"not": "an ack"}))
	require.Contains(t, until(t, conn, hasError).Message, "the only message", "the connection must last until the second")
}

// A mark has lost the last bit of its cluster's checksum.
func TestACursorOfFormat1IsKnownByTheMarkOfAnyCluster(t *testing.T) {
	for i := range 8 {
		first, places := fmt.Sprint("cluster", i), []byte{5}
		text := base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(places, sum(first+"/c", places)))
		scope := Scope{Cluster: "third", Former: "second", Lineage: changelog.ClusterMark("stranger"), Consumer: "c", Shards: 1}
		_, err := scope.ParseCursor(text)
		require.ErrorIs(t, err, ErrBadCursor)
		scope.Lineage = changelog.ClusterMark(first)
		cursor, err := scope.ParseCursor(text)
		require.NoError(t, err)
		require.Equal(t, Cursor{{Own: 5, Timeline: scope.Lineage}}, cursor)
	}
}

func TestACursorCanComeInTheFirstMessage(t *testing.T) {
	t.Parallel()
	node := newMemNode(t, 2)
	dial, dids := serve(t, node), node.load(4, 1)
	_, cursor := hear(t, dial("c"), len(dids))
	node.commitAll(dids[:1])

	conn := dial("c?cursor=message")
	require.NoError(t, conn.WriteJSON(map[string]string{"cursor": cursor}))
	changes := until(t, conn, hasChanges).Changes
	require.Len(t, changes, 1)
	require.Equal(t, "commit", changes[0].Kind)

	for first, want := range map[string]string{`{"ack":"x"}`: "InvalidRequest", `{"cursor":"message"}`: "InvalidCursor"} {
		conn = dial("c?cursor=message")
		require.NoError(t, conn.WriteJSON(json.RawMessage(first)))
		require.Equal(t, want, until(t, conn, hasError).Error)
	}
}
