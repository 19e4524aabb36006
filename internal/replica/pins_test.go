package replica

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/version/pintest"
)

func TestPins(t *testing.T) {
	n := func(n uint64) *uint64 { return &n }
	m := message{1, &pb.Message{
		Type: pb.MsgApp.Enum(), Term: n(4), LogTerm: n(5), Index: n(6), Commit: n(7), RejectHint: n(8), Reject: new(true), Context: []byte("context"),
		Entries: []*pb.Entry{{Term: n(9), Index: n(10), Data: []byte("data")}},
	}}
	pintest.Check(t, "replica", pintest.Pins{
		"batch": pintest.EachField(envelope{}, func(e envelope) []byte { return encodeBatch(e, []message{m}) }),
		"dump": pintest.EachField(dumpHeader{}, func(h dumpHeader) []byte {
			var out bytes.Buffer
			require.NoError(t, writeDump(&out, h, func(write func([]byte) error) error { return write([]byte("rows")) }))
			return out.Bytes()
		}),
	})
}
