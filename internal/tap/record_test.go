package tap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
)

func TestAClientThatCannotParseAFloatGetsTheRecordsBytesAlone(t *testing.T) {
	r := newRig(t, 1)
	lookalike := put(t, atp.Create, "a.b.c/d", map[string]any{"a": map[string]any{"cid": ""}})
	r.append(0, app.Change{Kind: app.Snapshot, DID: alice, Since: 1, Rev: 2}, lookalike, put(t, atp.Create, "a.b.c/e", map[string]any{"n": 1.5}))
	r.read(0, 1)
	again := func() []wireEvent {
		r.now = r.now.Add(time.Minute)
		r.queue.sweep(r.now)
		return r.take(r.client)
	}
	first := r.take(r.client)
	require.Contains(t, first[1].text, `"record_cbor":"oWFu+z/4AAAAAAAA","record":{"n":1.5}}}`)
	require.Equal(t, first, again(), "a handler may fail once")
	last := again()
	require.Equal(t, first[0], last[0])
	require.Equal(t, first[1].ID, last[1].ID)
	require.Contains(t, last[1].text, `"record_cbor":"oWFu+z/4AAAAAAAA"}}`)
	require.Equal(t, last, again())
}

func TestARefusedRecordComesWithItsCIDAlone(t *testing.T) {
	r := newRig(t, 1)
	op := put(t, atp.Create, "a.b.c/d", map[string]any{})
	op.Record = atp.Record{}
	r.append(0, app.Change{Kind: app.Commit, DID: alice, Since: 1, Rev: 2}, op)
	require.Contains(t, r.drain()[0].text, `"cid":"`+op.CID.String()+`","refused":true}}`)
}
