package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

// FuzzBatch checks that any bytes are refused or decode to something that encodes the same again.
func FuzzBatch(f *testing.F) {
	n := func(v uint64) *uint64 { return &v }
	sample := encodeBatch(envelope{to: 2, lane: LaneEntries, boot: 3, silence: 4, flags: 5}, []message{{MetaGroup, &pb.Message{
		Type: pb.MsgApp.Enum(), Term: n(6), LogTerm: n(7), Index: n(8), Commit: n(9), RejectHint: n(10), Reject: new(true), Context: []byte("context"),
		Entries: []*pb.Entry{{Term: n(6), Index: n(9), Data: []byte("data")}, {Term: n(6), Index: n(10), Type: pb.EntryConfChangeV2.Enum()}},
	}}})
	e, messages, err := decodeBatch(1, sample)
	require.NoError(f, err)
	require.Equal(f, sample, encodeBatch(e, messages))
	_, _, err = decodeBatch(1, append([]byte{2}, sample[1:]...))
	require.ErrorContains(f, err, "speaks version 2")
	for end := range len(sample) + 1 {
		f.Add(sample[:end])
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		e, messages, err := decodeBatch(1, b)
		if err != nil {
			return
		}
		canonical := encodeBatch(e, messages)
		e, messages, err = decodeBatch(1, canonical)
		require.NoError(t, err)
		require.Equal(t, canonical, encodeBatch(e, messages))
	})
}
