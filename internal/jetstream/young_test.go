package jetstream

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnOwnSeqThatPointsBeforeTheMirrorBeganGoesOn(t *testing.T) {
	f := startV2(t, -1)
	f.commit(0, create(post, "first", ""))
	seq := (uint64(time.Now().Unix()+1)<<backBits + 12) << countBits
	next := f.dial(fmt.Sprint("cursor=", seq)).payload()
	require.Equal(t, "first", next.RKey)
	require.Greater(t, next.Seq, seq)
}
