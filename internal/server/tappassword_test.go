package server

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheReadPasswordOnlyReadsEvenIfItIsTapsToo(t *testing.T) {
	req := httptest.NewRequest(http.MethodPost, "/repos/remove", nil)
	req.SetBasicAuth("admin", "look")
	require.Equal(t, reader, Access{Password: "root", ReadPassword: "look", TapPassword: "look"}.granted(req, false))
	require.Equal(t, admin, Access{Password: "root", ReadPassword: "other", TapPassword: "look"}.granted(req, false))
}
