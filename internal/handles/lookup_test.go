package handles

import (
	"context"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/handles/handlestest"
	"github.com/larkfeed/atmirror/internal/hosts/client/guard"
	"github.com/larkfeed/atmirror/internal/machine"
)

const alice, bob = "did:web:alice.example.com", "did:web:bob.example.com"

// onePort takes every connection to the port of the test's site.
type onePort struct {
	machine.Network
	port string
}

func (n onePort) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	host, _, _ := net.SplitHostPort(address)
	return n.Network.Dial(ctx, dialer, net.JoinHostPort(host, n.port))
}

func TestWhatAHandlesServersSay(t *testing.T) {
	var requests atomic.Int32
	site := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		name, _, _ := strings.Cut(r.Host, ".")
		to := map[string]string{"moved": "https://web.example.com/did", "loop": "/", "plain": "http://web.example.com/", "port": "https://web.example.com:2480/"}
		codes := map[string]int{"absent": 404, "flaky-absent": 404, "down": 503, "limited": 429}
		switch {
		case to[name] != "":
			http.Redirect(w, r, to[name], http.StatusFound)
		case codes[name] != 0:
			http.Error(w, alice, codes[name])
		case name == "page":
			_, _ = io.WriteString(w, "did:web:"+strings.Repeat("a", 100_000))
		default:
			_, _ = io.WriteString(w, alice+"\n")
		}
	}))
	defer site.Close()
	roots := filepath.Join(t.TempDir(), "roots")
	require.NoError(t, os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: site.Certificate().Raw}), 0o600))
	t.Setenv("SSL_CERT_FILE", roots)

	dns := handlestest.StartDNS(t)
	for _, name := range strings.Fields("web moved loop plain port absent down limited page") {
		dns.Set(name+".example.com", handlestest.Name{HasSite: true})
	}
	dns.Set("dns.example.com", handlestest.Name{TXT: []string{"v=spf1", "did=" + bob}, HasSite: true})
	dns.Set("two.example.com", handlestest.Name{TXT: []string{"did=" + alice, "did=" + bob}, HasSite: true})
	dns.Set("flaky.example.com", handlestest.Name{Fails: true, HasSite: true})
	dns.Set("flaky-absent.example.com", handlestest.Name{Fails: true, HasSite: true})
	dns.Set("bare.example.com", handlestest.Name{})
	askerFor := func(allow guard.AllowNet) *asker {
		a := Network{DNS: dns.Addr, AllowNet: allow}.asker()
		_, port, _ := net.SplitHostPort(site.Listener.Addr().String())
		a.client.Net, a.dnsHeadStart = onePort{a.client.Net, port}, time.Minute
		return a
	}

	did, err := askerFor(nil).ask(t.Context(), "web.example.com")
	require.NoError(t, err)
	require.Empty(t, did)
	require.Zero(t, requests.Load(), "a stranger's name led inside")

	const unsure = "unsure"
	a := askerFor(guard.AllowNet{netip.MustParsePrefix("127.0.0.1/32")})
	for name, want := range map[string]string{
		"dns": bob, "web": alice, "moved": alice, "flaky": alice,
		"two": "", "unknown": "", "bare": "", "absent": "", "page": "", "loop": "", "plain": "", "port": "",
		"down": unsure, "limited": unsure, "flaky-absent": unsure,
	} {
		a.sites = newSites() // A refusal would pause the other names.
		if did, err = a.ask(t.Context(), name+".example.com"); err != nil {
			did = unsure
		}
		require.Equal(t, want, did, "%s: %v", name, err)
	}
}

// DNS answers only once the site has been found to have no address.
func TestDNSIsHeardAfterItsHeadStart(t *testing.T) {
	dns := handlestest.StartDNS(t)
	dns.Point("slow.example.com", alice)
	a, siteAsked := Network{DNS: dns.Addr}.asker(), make(chan struct{})
	a.client.Net = afterDial{a.client.Net, sync.OnceFunc(func() { close(siteAsked) })}
	dial := a.dns.Dial
	a.dnsHeadStart, a.dns = time.Millisecond, &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, protocol, server string) (net.Conn, error) {
		select {
		case <-siteAsked:
		case <-ctx.Done():
		}
		return dial(ctx, protocol, server)
	}}
	did, err := a.ask(t.Context(), "slow.example.com")
	require.NoError(t, err)
	require.Equal(t, alice, did)
}

type afterDial struct {
	machine.Network
	then func()
}

func (n afterDial) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	defer n.then()
	return n.Network.Dial(ctx, dialer, address)
}
