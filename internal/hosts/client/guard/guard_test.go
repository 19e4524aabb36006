package guard

import (
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Check is a pure function; nothing here is dialled.
func TestCheck(t *testing.T) {
	check := func(a AllowNet, target string, tls bool) error { return a.Check(netip.MustParseAddrPort(target), tls) }
	for _, addr := range []string{
		"0.0.0.0", "10.1.2.3", "100.64.0.1", "127.0.0.1", "169.254.1.1", "172.31.255.255", "192.0.0.1", "192.0.2.1", "192.88.99.1",
		"192.168.0.1", "198.19.0.1", "198.51.100.1", "203.0.113.1", "224.0.0.1", "255.255.255.255",
		"[::]", "[::1]", "[::ffff:10.0.0.1]", "[fc00::1]", "[fe80::1%eth0]", "[64:ff9b::a00:1]", "[2002:a00:1::]", "[2001::1]", "[2001:db8::1]",
	} {
		assert.ErrorIs(t, check(nil, addr+":443", true), ErrRefused, addr)
	}
	for _, addr := range []string{"11.0.0.1", "172.32.0.1", "[::ffff:11.0.0.1]", "[2a00::1]"} {
		assert.NoError(t, check(nil, addr+":443", true), addr)
		assert.ErrorIs(t, check(nil, addr+":443", false), ErrRefused, addr)
		assert.ErrorIs(t, check(nil, addr+":8443", true), ErrRefused, addr)
	}
	lab := AllowNet(prefixes("10.1.0.0/16"))
	assert.NoError(t, check(lab, "[::ffff:10.1.2.3]:2583", false))
	assert.ErrorIs(t, check(lab, "10.2.0.1:443", true), ErrRefused)
}

func fetch(c *Client, url string, trusted bool, maxBytes int64) ([]byte, error) {
	req, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	resp, err := c.Do(req, trusted, maxBytes)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return io.ReadAll(resp.Body)
}

func TestANameIsJudgedByWhatItResolvesTo(t *testing.T) {
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requests.Add(1) }))
	defer server.Close()
	url := strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
	c := NewClient(prefixes("127.9.0.0/16"), 8)
	defer c.Close()

	_, err := fetch(c, url, true, 1)
	require.NoError(t, err)
	// The trusted request's connection is still open, and must not be reused.
	for _, url := range []string{url, strings.Replace(url, "http", "https", 1)} {
		_, err = fetch(c, url, false, 1)
		require.ErrorIs(t, err, ErrRefused)
	}
	assert.EqualValues(t, 1, requests.Load())
	assert.Equal(t, reflect.ValueOf(refuseRepeat).Pointer(), reflect.ValueOf(c.plain.Proxy).Pointer(), "no proxy may be used")
}

func TestTheSizeCapCountsDecompressedBytes(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Encoding", "gzip")
		z := gzip.NewWriter(w)
		_, _ = z.Write(make([]byte, 1<<20))
		z.Close()
	}))
	defer server.Close()
	c := NewClient(prefixes("127.0.0.0/8"), 8)
	defer c.Close()
	body, err := fetch(c, server.URL, false, 1<<20)
	require.NoError(t, err)
	assert.Len(t, body, 1<<20)
	body, err = fetch(c, server.URL, false, 1<<20-1)
	require.ErrorIs(t, err, ErrTooLarge)
	assert.Len(t, body, 1<<20-1)
}
