package handles

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/files"
	"github.com/larkfeed/atmirror/internal/hosts/client/guard"
	"github.com/larkfeed/atmirror/internal/machine"
)

const (
	// wellKnownRate is requests a second in all, since one server answers for most handles.
	wellKnownRate = 100
	mostRedirects = 4
	// mostReplyBytes is more than any DID takes, with the space around it.
	mostReplyBytes = 2 * atp.MaxDIDBytes
)

// sockets are one [Checker]'s. A node has two: for reads, and for Tap's channel.
var sockets = files.Handles / 2

// Lookup asks a handle for its DID. It gives "" if the handle surely names none, and an error if it cannot tell.
type Lookup func(ctx context.Context, handle string) (did string, err error)

// Network is where handles are looked up.
type Network struct {
	Net machine.Network // nil is the real one
	// DNS is a server's address. Empty means the system's.
	DNS       string
	AllowNet  guard.AllowNet
	UserAgent string
}

// Lookup asks DNS, which has the last word, and then the handle's own site. That goes through the address guard.
func (n Network) Lookup() Lookup { return n.asker().ask }

func (n Network) asker() *asker {
	network := cmp.Or(n.Net, machine.TCP)
	a := &asker{
		dns: net.DefaultResolver, dnsHeadStart: lookupTimeout / 2,
		client: guard.NewClient(n.AllowNet, sockets), userAgent: n.UserAgent, pace: rate.NewLimiter(wellKnownRate, wellKnownRate), sites: newSites(),
	}
	if n.DNS != "" || network != machine.TCP {
		a.dns = &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, protocol, server string) (net.Conn, error) {
			if server = cmp.Or(n.DNS, server); network != machine.TCP {
				return network.Dial(ctx, new(net.Dialer), server)
			}
			return new(net.Dialer).DialContext(ctx, protocol, server)
		}}
	}
	a.client.Net = resolving{network, a.dns}
	return a
}

// resolving finds a site by its whole name, so that no search domain of the machine is tried.
type resolving struct {
	machine.Network
	dns *net.Resolver
}

func (r resolving) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	own := *dialer
	own.Resolver = r.dns
	if host, port, _ := net.SplitHostPort(address); atp.ValidHandle(host) {
		address = host + ".:" + port
	}
	return r.Network.Dial(ctx, &own, address)
}

type asker struct {
	dns          *net.Resolver
	dnsHeadStart time.Duration
	client       *guard.Client
	userAgent    string
	pace         *rate.Limiter
	sites        *sites
}

func (a *asker) ask(ctx context.Context, handle string) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	askSite := sync.OnceValues(func() (string, error) { return a.askSite(ctx, handle) })
	defer time.AfterFunc(a.dnsHeadStart, func() { _, _ = askSite() }).Stop()
	records, dnsErr := a.dns.LookupTXT(ctx, "_atproto."+handle+".")
	if isNoSuchName(dnsErr) {
		dnsErr = nil
	}
	records = slices.Compact(slices.DeleteFunc(records, func(r string) bool { return !strings.HasPrefix(r, "did=") }))
	if len(records) == 1 {
		return strings.TrimPrefix(records[0], "did="), nil
	} else if len(records) > 1 {
		return "", nil
	}
	did, err := askSite()
	if err == nil && atp.ValidDID(did) {
		return did, nil
	}
	return "", cmp.Or(err, dnsErr)
}

func isNoSuchName(err error) bool {
	e, ok := errors.AsType[*net.DNSError](err)
	return ok && e.IsNotFound
}

func (a *asker) askSite(ctx context.Context, handle string) (string, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+handle+"/.well-known/atproto-did", nil)
	if err != nil {
		return "", err
	}
	req.Header.Set("User-Agent", a.userAgent)
	resp, err := (&http.Client{Transport: a, CheckRedirect: checkRedirect}).Do(req)
	if isNoSuchName(err) || errors.Is(err, guard.ErrRefused) {
		return "", nil // One answer for both tells a stranger nothing about names inside.
	} else if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusNotFound || resp.StatusCode == http.StatusGone {
		return "", nil
	} else if resp.StatusCode/100 != 2 {
		return "", fmt.Errorf("HTTP %d", resp.StatusCode)
	}
	body, err := io.ReadAll(io.LimitReader(resp.Body, mostReplyBytes))
	return strings.TrimSpace(string(body)), err
}

// checkRedirect keeps a stranger from choosing the scheme or the port, which the guard leaves open in an allowed network.
func checkRedirect(req *http.Request, via []*http.Request) error {
	if req.URL.Scheme != "https" || cmp.Or(req.URL.Port(), "443") != "443" || len(via) > mostRedirects {
		return guard.ErrRefused
	}
	return nil
}

// RoundTrip lets the standard client follow redirects, each of them through the guard.
func (a *asker) RoundTrip(req *http.Request) (resp *http.Response, err error) {
	site, err := a.sites.enter(req.Context(), req.URL.Hostname())
	if err != nil {
		return nil, err
	}
	defer func() { a.sites.leave(site, resp) }()
	if err := a.pace.Wait(req.Context()); err != nil {
		return nil, err
	}
	req.Close = true // Each handle is a host of its own.
	return a.client.Do(req, false, 1<<20)
}
