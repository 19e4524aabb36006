package postgres

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnAtThatCannotBeMisreadIsAllowed(t *testing.T) {
	for text, want := range map[string][2]string{
		"postgres://sink:P%40ss%2F@db.test/mirror":             {"sink", "P@ss/"},
		"postgres://sink:what?#@db.test/mirror":                {"sink", "what?#"},
		"postgres://db.test/mirror?user=me@corp&password=P@ss": {"me@corp", "P@ss"},
		"host=db.test user=me@corp password='a://b/c@d e'":     {"me@corp", "a://b/c@d e"},
	} {
		cfg, err := parseDatabase(text)
		require.NoError(t, err, text)
		require.Equal(t, want, [2]string{cfg.User, cfg.Password})
	}
}
