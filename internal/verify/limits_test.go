package verify_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
	vt "github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestEachLimitOfACommitIsExact(t *testing.T) {
	// grown gives the frame whose measure is exactly want, which must rise one for one with size.
	grown := func(want int, build func(r *vt.Repo, size int) (frame []byte, measure int)) func(*vt.Repo, int) []byte {
		return func(r *vt.Repo, over int) []byte {
			const first = 900_000
			_, measure := build(r.Clone(), first)
			frame, measure := build(r, first+want+over-measure)
			require.Equal(t, want+over, measure)
			return frame
		}
	}
	for name, frame := range map[string]func(r *vt.Repo, over int) []byte{
		"frame": grown(verify.MaxFrameBytes, func(r *vt.Repo, size int) ([]byte, int) {
			body := r.Commit().Body(1)
			body["pad"] = make([]byte, size)
			frame := vt.Frame("#commit", body)
			return frame, len(frame)
		}),
		"blocks": grown(verify.MaxCommitBlocksBytes, func(r *vt.Repo, size int) ([]byte, int) {
			c := r.Commit(vt.Put(notePath(1), atp.Record(make([]byte, size))), vt.Put(notePath(3), atp.Record(bytes.Repeat([]byte{1}, verify.MaxRecordBytes))))
			return c.Frame(1), len(vt.CAR(c.CID, c.Blocks))
		}),
		"ops": func(r *vt.Repo, over int) []byte {
			writes := make([]vt.Write, verify.MaxOps+over)
			for i := range writes {
				writes[i] = vt.Put(notePath(2*i+1), like(i))
			}
			return r.Commit(writes...).Frame(1)
		},
	} {
		r := filled(3)
		require.Equal(t, proven, check(t, frame(r, 0), r.Key()).stage, name)
		r = filled(3)
		require.ErrorIs(t, check(t, frame(r, 1), r.Key()).err, verify.ErrLimit, name)
	}
}
