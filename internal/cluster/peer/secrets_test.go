package peer

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/machine"
)

func TestNodesTalkIfTheyShareEitherSecret(t *testing.T) {
	t.Parallel()
	const a, b, c = "the first of three secrets", "the second of three secrets", "the third of three secrets"
	settings := [][2]string{{a, ""}, {b, a}, {a, b}, {b, ""}, {c, b}}
	for _, server := range settings {
		conf, err := TLS(server[0], server[1])
		require.NoError(t, err)
		l, err := machine.TCP.Listen("127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(echo(new(atomic.Int32)).Serve(l, conf))
		for _, caller := range settings {
			conf, err := TLS(caller[0], caller[1])
			require.NoError(t, err)
			call := func() error {
				_, err := newPool(t, conf.Clone(), nil).Call(t.Context(), l.Addr().String(), Header{}, "echo", nil)
				return err
			}
			has := func(secret string) bool { return secret != "" && (secret == server[0] || secret == server[1]) }
			if has(caller[0]) || has(caller[1]) {
				require.NoError(t, call(), "%q calls %q", caller, server)
				continue
			}
			require.ErrorIs(t, call(), ErrWrongSecret, "%q calls %q", caller, server)
			conf.InsecureSkipVerify = true // The server checks for itself.
			require.ErrorIs(t, call(), ErrUnreachable, "%q calls %q", caller, server)
		}
	}
	for _, old := range []string{"short", " ", a + "\n"} {
		_, err := TLS(a, old)
		require.ErrorContains(t, err, "ATMIRROR_OLD_SECRET")
	}
}
