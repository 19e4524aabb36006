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
