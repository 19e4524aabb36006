package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/verify"
)

func TestAnUnsoundExportIsNotDownloadedEveryFewMinutesForEver(t *testing.T) {
	plc, web := &job{did: "did:plc:a"}, &job{did: "did:web:example.com"}
	require.False(t, plc.transient(fmt.Errorf("%w: an invalid path", verify.ErrMalformed)))
	require.False(t, plc.transient(verify.ErrSignature))
	require.True(t, web.transient(verify.ErrSignature), "only a fetch finds out that its document was mended")
	require.True(t, plc.transient(verify.ErrIncomplete))
}
