package pack

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/internal/codec"
)

// Each record is the one before with a few bytes changed, so that the layout
// which the lifter remembers is often nearly right.
func TestLiftedRecordsComeBackWhateverCameBefore(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	pieces := []string{"bafyrei", "did:plc:", strings.Repeat("a2", 12), base32Chars, "!"}
	var l lifter
	lifted := 0
	for range 500 {
		var record []byte
		for range 1 + rng.IntN(12) {
			record = append(record, pieces[rng.IntN(len(pieces))]...)
		}
		for range 5 {
			rest, bits := l.lift(nil, nil, record)
			lifted += len(bits)
			for _, wanted := range []bool{true, false} {
				r := rowReader{packText: packText{text: codec.Codec{In: rest}}, bits: codec.Codec{In: bits}}
				if got := r.Value(nil, wanted); wanted {
					require.Equal(t, record, got)
				}
				require.False(t, r.text.Failed || r.bits.Failed)
				require.Zero(t, len(r.text.In)+len(r.bits.In))
			}
			record[rng.IntN(len(record))] = "a7:!\xff"[rng.IntN(5)]
		}
	}
	require.Positive(t, lifted)
}
