package store

import (
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The encoder silently leaves out both of two fields that share a key.
func TestStoredFieldsHaveKeysOfTheirOwn(t *testing.T) {
	for _, row := range []reflect.Type{reflect.TypeFor[Header](), reflect.TypeFor[App]()} {
		taken := map[string]bool{}
		for field := range row.Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("cbor"), ",")
			require.False(t, taken[key], "%s.%s", row.Name(), field.Name)
			taken[key] = true
		}
	}
}

// A replica answers before the first leader of this program has written its header.
func TestAnEarlyShardIsKnownBeforeItIsRaised(t *testing.T) {
	for format, want := range map[int]bool{0: false, 1: true, 5: true, 6: false, 7: false} {
		require.Equal(t, want, (&Header{Format: format}).EarlyList() != 0, format)
	}
	require.EqualValues(t, 77, (&Header{Format: 5, Excluded: 77}).EarlyList())
}
