package client

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAReplyThatIsNoListIsNotTheEnd(t *testing.T) {
	for _, reply := range []string{``, `{}`, `[]`, `<html>`, `{"repos":{}}`, `{"repos":7}`, `{"repos":[{"did":"did:plc:a"}`, `{"repos":[],"cursor":7}`} {
		_, err := parseRepos([]byte(reply))
		assert.Error(t, err, reply)
	}
}

func TestName(t *testing.T) {
	for endpoint, want := range map[string]string{
		"https://PDS.Example.com.:443/": "https://pds.example.com",
		"http://example.com:80":         "http://example.com",
		"https://example.com:0080":      "https://example.com:80",
		"https://[::FFFF:1.2.3.4]":      "https://1.2.3.4",
		"https://[2001:DB8:0::1]:443":   "https://[2001:db8::1]",
		"example.com":                   "",
		"https://":                      "",
		"wss://example.com":             "",
		"https://user@example.com":      "",
		"https://example.com/xrpc":      "",
		"https://example.com?a":         "",
		"https://example.com:70000":     "",
		"https://a..b":                  "",
		"https://a<b>c.com":             "",
		"https://[fe80::1%25eth0]":      "",
	} {
		got, err := Name(endpoint)
		assert.Equal(t, want, got, endpoint)
		assert.Equal(t, want == "", err != nil, endpoint)
	}
}

func TestOnlyAWebPageThatSucceedsStandsInForAHost(t *testing.T) {
	standsIn := func(status int, kind string) bool {
		return headersOf(&http.Response{StatusCode: status, Header: http.Header{"Content-Type": {kind}}}, time.Now()).StandIn
	}
	require.True(t, standsIn(http.StatusOK, "text/html; charset=utf-8"))
	require.False(t, standsIn(http.StatusOK, "application/json"))
	require.False(t, standsIn(http.StatusTooManyRequests, "text/html"))
}

func TestAContactStaysInsideItsHeader(t *testing.T) {
	require.NoError(t, CheckContact("https://example.com/about (ops)"))
	for _, contact := range []string{"a\r\nX-Other: b", "ops@exämple.com", strings.Repeat("a", 201)} {
		require.Error(t, CheckContact(contact), contact)
	}
}
