package jetstream

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARepeatedDIDCountsOnce(t *testing.T) {
	f, err := wishes{DIDs: []string{didOf(1), didOf(0), didOf(1), didOf(1)}}.check()
	require.NoError(t, err)
	require.Equal(t, []string{didOf(0), didOf(1)}, f.spec.DIDs)
}
