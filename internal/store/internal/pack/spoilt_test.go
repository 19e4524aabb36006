package pack

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

func TestNoBitThatFlipsWhilePackingGetsASoundSum(t *testing.T) {
	var rows []kv.Row
	for i := range 3 {
		cid := atp.SumCID(atp.CodecCBOR, []byte{byte(i)})
		rows = append(rows, kv.Row{
			Key:   fmt.Appendf(nil, "app.test.like/3kabcdefgh%c22", 'a'+i),
			Value: fmt.Appendf(nil, "q%s at://did:plc:%.24s/app.test.post/3kabcdefgh222 \x78\x182026-01-0%dT10:00:00.000Z", cid, cid.String()[9:], i+1),
		})
	}
	w, refused := NewWriter(), 0
	for _, column := range []*[]byte{&w.layout.cids, &w.layout.dids, &w.layout.numbers, &w.layout.text, &w.last} {
		for bit := 0; ; bit++ {
			w.Reset()
			for _, r := range rows {
				w.Add(r.Key, r.Value)
			}
			if require.NotEmpty(t, *column); bit == 8*len(*column) {
				break
			}
			(*column)[bit/8] ^= 1 << (bit % 8)
			if last, packed := w.Finish(); w.Err() != nil {
				refused++
			} else {
				got, err := Decode(packed)
				require.NoError(t, err)
				require.Equal(t, rows, got, "bit %d", bit)
				require.Equal(t, rows[2].Key, last)
			}
		}
	}
	require.Greater(t, refused, 1000)
}
