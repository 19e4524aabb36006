package sim

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachAddressHasItsOwnCertificate(t *testing.T) {
	for _, hosts := range []int{2, maxOwnPorts + 1} {
		n := mustStart(t, Config{TLS: true, Repos: ReposConfig{Count: 10, MaxRecords: 2}, Hosts: []HostGroup{{Count: hosts}}})
		_, err := fetch(t.Context(), n.Hosts()[0].URL)
		require.ErrorAs(t, err, new(*tls.CertificateVerificationError))

		roots := x509.NewCertPool()
		require.True(t, roots.AppendCertsFromPEM(n.RootCertificate()))
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}}
		seen := map[string]bool{}
		for _, origin := range []string{n.RelayURL(), n.Hosts()[0].URL, n.Hosts()[hosts-1].URL} {
			resp, err := client.Get(origin + syncPrefix + "listRepos")
			require.NoError(t, err)
			resp.Body.Close()
			require.Equal(t, "HTTP/2.0 200 OK", resp.Proto+" "+resp.Status)
			seen[string(resp.TLS.PeerCertificates[0].Raw)] = true
		}
		require.Len(t, seen, 3)
	}
}
