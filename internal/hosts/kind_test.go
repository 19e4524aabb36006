package hosts

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnInactiveDIDWebThatLivesElsewhereMayHaveLeft(t *testing.T) {
	const web, plc = "did:web:one.example.com", "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"
	require.Equal(t, Departed, Stranger.of(Listed{DID: web}))
	require.Equal(t, Stranger, Stranger.of(Listed{DID: web, Active: true}))
	require.Equal(t, Stranger, Stranger.of(Listed{DID: plc}))
	require.Equal(t, Unresolved, Unresolved.of(Listed{DID: web}))
}
