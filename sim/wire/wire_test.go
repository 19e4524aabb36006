package wire

import (
	"testing"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/stretchr/testify/require"
)

func TestKnownValues(t *testing.T) {
	require.Equal(t, "bafyreie5737gdxlw5i64vzichcalba3z2v5n6icifvx5xytvske7mr3hpm", Sum([]byte("\xa2\x61e\x80\x61l\xf6")).String())
	tid := NewTID(1688137381887007, 6)
	require.Equal(t, "3jzfcijpj2z2a", tid.String())
	parsed, ok := ParseTID("3jzfcijpj2z2a")
	require.True(t, ok)
	require.Equal(t, tid, parsed)
	_, ok = ParseTID("3jzfcijpj2z2")
	require.False(t, ok)
}

// indigo's verifier refuses high-S signatures, so this checks that too.
func TestIndigoAcceptsSignatures(t *testing.T) {
	for i := range uint64(200) {
		key, message := NewKey(i%2 == 0, i), []byte{byte(i)}
		public, err := atcrypto.ParsePublicMultibase(key.Multikey())
		require.NoError(t, err)
		sig := key.Sign(message)
		require.NoError(t, public.HashAndVerify(message, sig[:]))
		require.Error(t, public.HashAndVerify(append(message, 0), sig[:]))
	}
}
