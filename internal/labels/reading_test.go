package labels

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/verify"
)

func TestAFormerKeyCountsUntilItWasReplaced(t *testing.T) {
	var keys []verify.Key
	var f frame
	for i := range 3 {
		private, err := atcrypto.ParsePrivateBytesK256(fmt.Appendf(nil, "%032d", i))
		require.NoError(t, err)
		public, err := private.PublicKey()
		require.NoError(t, err)
		key, err := verify.ParseKey(public.DIDKey())
		require.NoError(t, err)
		keys = append(keys, key)
		for _, year := range []string{"2020", "2022"} {
			l := Label{Src: "l", URI: "u", Val: fmt.Sprint(i, " in ", year), Cts: year + "-01-01T00:00:00Z"}
			l.Sig, err = private.HashAndSign(l.Signed())
			require.NoError(t, err)
			f.Labels = append(f.Labels, encode(l))
		}
	}
	r := &reading{
		Follower: &Follower{Labeler: "l", Logger: slog.New(slog.DiscardHandler), ShardOf: func(string) int { return 0 }},
		source:   source{key: keys[0]}, pending: map[int][]Received{},
		formerKeys: func() (map[verify.Key]time.Time, error) {
			return map[verify.Key]time.Time{keys[1]: timeOf("2021-01-01T00:00:00Z")}, nil
		},
	}
	r.take(f)
	var taken []string
	for _, l := range r.pending[0] {
		taken = append(taken, l.Label.Val)
	}
	require.Equal(t, []string{"0 in 2020", "0 in 2022", "1 in 2020"}, taken)
}
