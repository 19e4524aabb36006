package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTapsWebhookIsRead(t *testing.T) {
	config := write(t, required)
	t.Setenv("TAP_WEBHOOK_URL", "http://127.0.0.1:3/hook")
	cfg, err := settings("--config", config)
	require.NoError(t, err)
	require.Equal(t, "http://127.0.0.1:3/hook", cfg.TapWebhook)

	_, err = settings("--config", config, "--tap-webhook", "localhost:3/secret")
	require.ErrorContains(t, err, "with its scheme")
	require.NotContains(t, err.Error(), "secret")
}

func TestAWebhookIsSentNoneOfTheNodesSecrets(t *testing.T) {
	const secret = "a-secret-for-tests-only"
	config := write(t, required)
	for _, flag := range []string{"--password", "--read-password", "--secret", "--old-secret"} {
		for _, sent := range [][]string{{"http://127.0.0.1:3/", "--tap-password", secret}, {"http://app:" + secret + "@127.0.0.1:3/"}, {"http://" + secret + "@127.0.0.1:3/"}} {
			_, err := settings(append([]string{"--config", config, flag, secret, "--tap-webhook"}, sent...)...)
			require.ErrorContains(t, err, "is sent out with each event")
			require.NotContains(t, err.Error(), secret)
		}
	}
}
