package repo

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim/wire"
)

func TestAClosedWorldLikesItsOwnPostsInSeveralLanguages(t *testing.T) {
	w := &World{Seed: 1, Sizes: slices.Repeat([]uint32{0, 2, 60, 200}, 80), Languages: true, Closed: true}
	posts, liked, texts := map[string]string{}, map[string]string{}, map[string]string{}
	for i := range w.Sizes {
		b := w.Base(i)
		for pos := range b.Len() {
			key, rev := b.At(pos)
			made := b.Record(nil, key, rev)
			var record struct {
				Langs   []string
				Subject struct{ URI, CID string }
			}
			switch key.Collection() {
			case Post:
				require.NoError(t, cbor.Unmarshal(made.Bytes, &record))
				posts["at://"+string(w.AppendDID(nil, i))+"/"+key.String()] = wire.Sum(made.Bytes).String()
				texts[strings.Join(record.Langs, ",")] += string(made.Text)
			case Like, Repost:
				require.NoError(t, cbor.Unmarshal(made.Bytes, &record))
				liked[record.Subject.URI] = record.Subject.CID
			default:
			}
		}
	}
	require.Greater(t, len(liked), len(posts)/2)
	for uri, cid := range liked {
		require.Equal(t, posts[uri], cid, uri)
	}
	require.Subset(t, slices.Collect(maps.Keys(texts)), []string{"", "en", "ja", "ja,en", "pt-BR", "de", "es", "uk"})
	require.Contains(t, texts["de"], " und ")
	require.NotContains(t, texts["de"], " the ")
}
