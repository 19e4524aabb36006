package postgres

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJSONBReplacesOnlyRealNULs(t *testing.T) {
	for in, want := range map[string]string{
		`{"a\u0000":"\u0000\u0000"}`: `{"a\ufffd":"\ufffd\ufffd"}`,
		`{"a":"\\u0000"}`:            `{"a":"\\u0000"}`,
		`{"a":"\\\u0000"}`:           `{"a":"\\\ufffd"}`,
		`{"a":"\u0001"}`:             `{"a":"\u0001"}`,
	} {
		got, changed := JSONB([]byte(in))
		require.Equal(t, want, string(got))
		require.Equal(t, in != want, changed)
	}
}
