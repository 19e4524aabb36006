package larkfeed

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	alice   = "did:plc:ewvi7nxzyoun6zhxrhs64oiz"
	someTID = "3jzfcijpj2z2a"
)

// A key that unpacks to its own subject is shared with no other subject.
func FuzzPostKey(f *testing.F) {
	for _, uri := range []string{
		postURI(alice, someTID), postURI(alice, "2222222222222"), postURI(alice, "self"), postURI(alice, someTID+"/"),
		postURI(strings.ToUpper(alice), someTID), postURI(alice[:24]+"\n\n\n\n\n\n\n\n", someTID),
		postURI(alice[:31]+"\xff", someTID), postURI("did:web:a.test", someTID), alice + "/" + posts + "/" + someTID, "",
	} {
		f.Add(uri)
	}
	f.Fuzz(func(t *testing.T, uri string) {
		key := packedPostKey(nil, likeTag, uri)
		if back, packed := unpackPost(key); packed {
			require.Equal(t, uri, back)
		} else {
			require.Equal(t, hashedKey(nil, likeTag, uri), key)
		}
	})
}

func TestUsualKeysAreShort(t *testing.T) {
	require.Len(t, packedPostKey(nil, likeTag, postURI(alice, someTID)), 24)
	require.Len(t, accountKey(nil, alice), 16)
	require.Len(t, indexKey(nil, 1, someTID), 14)
	for _, rkey := range []string{someTID, "self", "2222222222222", "zzzzzzzzzzzzz"} {
		require.Equal(t, rkey, unpackRKey(indexKey(nil, 1, rkey)[hashBytes:]))
	}
}

func TestWords(t *testing.T) {
	const text = "Don't ÉCOUTE the lark_2, #Dawn #dawn #1 a#b 東京"
	require.Equal(t, []string{"don", "t", "écoute", "the", "lark", "2", "dawn", "dawn", "1", "a", "b", "東京"}, slices.Collect(words(text)))
	require.Len(t, distinctWords(text), 11)
	require.Equal(t, []string{"dawn"}, hashtags(text))
	require.True(t, hasAll(text, distinctWords("LARK, écoute")))
	require.False(t, hasAll(text, distinctWords("lark lar")))
}
