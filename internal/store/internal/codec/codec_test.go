package codec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNumbersReadAsTheStandardVarints(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		in := make([]byte, 1+rng.IntN(12))
		for i := range in {
			in[i] = byte(rng.Uint32()) | byte(min(rng.IntN(4), 1))<<7
		}
		c := Codec{In: in}
		want, size := binary.Uvarint(in)
		require.Equal(t, want, c.ReadUint(), "%x", in)
		require.Equal(t, size <= 0, c.Failed, "%x", in)
		require.True(t, size <= 0 || bytes.Equal(in[size:], c.In), "%x", in)
	}
}
