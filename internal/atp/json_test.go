package atp

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp/dagcbor"
)

func TestEachByteIsQuotedAtEachPlaceInATextOfAnyLength(t *testing.T) {
	for n := 1; n < 27; n++ {
		for at := range n * 256 {
			text := bytes.Repeat([]byte("x"), n)
			text[at/256] = byte(at)
			out, err := Record(append(dagcbor.AppendHead([]byte("\xa1\x61t"), dagcbor.Text, uint64(n)), text...)).AppendJSON(nil)
			var got struct{ T string }
			if byte(at) >= 0x80 {
				require.ErrorIs(t, err, errUTF8)
			} else if json.Unmarshal(out, &got) != nil || got.T != string(text) {
				t.Fatalf("%q became %q", text, out)
			}
		}
	}
}
