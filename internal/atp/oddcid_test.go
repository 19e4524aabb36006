package atp

import (
	"crypto/sha256"
	"crypto/sha512"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp/dagcbor"
)

func TestACIDOfAnyKindKeepsItsBytesAndItsText(t *testing.T) {
	short, long, seen := sha256.Sum256(nil), sha512.Sum512(nil), map[CID]bool{}
	for _, raw := range []string{
		"\x01\x71\x12\x20" + string(short[:]), "\x01\x71\x13\x40" + string(long[:]), "\x12\x20" + string(short[:]),
		"\x01\xa9\x02\x12\x20" + string(short[:]), "\x01\xa9\x02\x12\x1f" + string(short[1:]), "\x01\x71\x00\x01\xa0",
	} {
		want, err := cid.Cast([]byte(raw))
		require.NoError(t, err)
		c, odd := CIDOf([]byte(raw))
		require.False(t, seen[c])
		seen[c] = true
		require.Equal(t, want.String(), Entry{CID: c, Odd: odd}.CIDText())
		in := dagcbor.NewReader(odd.AppendLinkOr(nil, &c))
		require.Equal(t, raw, string(ReadAnyLink(&in)))
	}
}
