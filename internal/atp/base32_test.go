package atp

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBase32AgreesWithTheLibrary(t *testing.T) {
	for n := range 1000 {
		raw := make([]byte, n%50)
		rand.Read(raw)
		require.Equal(t, "b"+base32Lower.EncodeToString(raw), string(AppendBase32([]byte("b"), raw)))
	}
}
