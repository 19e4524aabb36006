package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/internal/hosts/client/guard"
	"github.com/larkfeed/atmirror/internal/hosts/client/slots"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/permit"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	maxRedirects = 5
	// A request gives up at its second 429. The fault may be its own, and only a
	// request for something else can show that. A patient one has none to make way for.
	maxRefusals        = 2
	maxPatientRefusals = 12
	refusalPause       = 250 * time.Millisecond // times the refusals before the latest
	maxRefusalWait     = 30 * time.Second       // A longer one would keep a place from the host's other repos.

	// Caps on replies, after decompression.
	maxExportBytes = 64 << 30
	maxReplyBytes  = 16 << 20
	maxErrorBytes  = 8 << 10
)

// Call is one GET, with its redirects and its retries after a 429.
type Call struct {
	URL      string
	Class    priority.Class
	maxBytes int64
	patient  bool           // waits out many refusals, and an outage of a relay or the directory
	permit   *permit.Permit // in hand, or nil; the call uses or returns it
	shared   *permit.Permit // likewise, of the host's server
	slot     *slots.Slot    // likewise

	// Set by do, of the last request.
	sent       time.Time
	Outcome    budget.Outcome
	Redirected bool // it went to another server than the first, or asked another question
	StandIn    bool // a web page answered it
}

// Get makes a guarded, budgeted request, following redirects and waiting out
// a 429. Any other status is a response. It fails at once for a host that is down.
func (cl *Client) Get(ctx context.Context, target string, class priority.Class) (*http.Response, error) {
	c := &Call{URL: target, Class: class, maxBytes: maxReplyBytes}
	if u, err := url.Parse(target); err == nil && routeOf(u) == budget.Export {
		c.maxBytes = maxExportBytes // Its reader streams it.
	}
	return cl.do(ctx, c)
}

func (cl *Client) do(ctx context.Context, c *Call) (*http.Response, error) {
	defer c.GiveBack()
	u, err := url.Parse(c.URL)
	if err != nil {
		return nil, fmt.Errorf("%w: %.80q is not a URL", ErrRefused, c.URL)
	}
	// Trust is lost for good at the first host that the operator did not name,
	// or a stranger could redirect to any path of a private directory.
	trusted := true
	for redirects, refusals := 0, 0; ; {
		host, err := Origin(u)
		if err != nil {
			return nil, fmt.Errorf("%w: %.80q %w", ErrRefused, u.Redacted(), err)
		}
		if trusted = trusted && cl.cfg.Trusted[host]; !trusted {
			if err := cl.guard.Precheck(u); err != nil {
				return nil, err
			}
		}
		asked := subject{host, subjectOf(u)}
		if until, ok := cl.refused.Peek(asked); ok && c.patient {
			syncx.Sleep(ctx, time.Until(until))
		} else if ok && time.Now().Before(until) {
			return nil, &HTTPError{http.StatusTooManyRequests}
		}
		resp, err := cl.send(ctx, c, u, asked, trusted)
		if errors.Is(err, guard.ErrNoSocket) {
			cl.warnOfFiles()
			syncx.Sleep(ctx, slotPatience)
			continue
		} else if err != nil {
			return nil, err
		}
		switch resp.StatusCode {
		case http.StatusTooManyRequests:
			discard(resp)
			// The owner does not pause a host for a request that alone is refused. So its wait
			// is kept here, also for the caller's next try.
			wait := budget.ParseHeaders(resp.Header, time.Now()).RetryAfter
			cl.refused.Add(asked, time.Now().Add(wait))
			if refusals++; !c.patient && (refusals >= maxRefusals || wait > maxRefusalWait && !trusted) || refusals >= maxPatientRefusals {
				return nil, &HTTPError{resp.StatusCode}
			}
			syncx.Sleep(ctx, max(wait, time.Duration(refusals-1)*refusalPause))
		case http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther, http.StatusTemporaryRedirect, http.StatusPermanentRedirect:
			discard(resp)
			next, err := resp.Location()
			if err != nil {
				return nil, &HTTPError{resp.StatusCode}
			}
			c.Redirected, u = c.Redirected || !sameQuestion(u, next), next
			if redirects++; redirects > maxRedirects {
				return nil, fmt.Errorf("host redirected more than %d times", maxRedirects)
			}
		default:
			return resp, nil
		}
	}
}

// sameQuestion reports whether a redirect leaves a server to answer for itself, about the same account.
func sameQuestion(from, to *url.URL) bool {
	asked, _ := Origin(from)
	next, _ := Origin(to)
	return asked == next && path.Base(from.Path) == path.Base(to.Path) && from.Query().Get("did") == to.Query().Get("did")
}

// discard reads a short body to its end, so that the connection can be reused.
func discard(resp *http.Response) {
	_, _ = io.CopyN(io.Discard, resp.Body, maxErrorBytes)
	resp.Body.Close()
}

func routeOf(u *url.URL) budget.Route {
	switch {
	case strings.HasSuffix(u.Path, getRepoPath):
		return budget.Repo
	case strings.HasSuffix(u.Path, listReposPath):
		return budget.Listing
	case strings.HasSuffix(u.Path, "/export"):
		return budget.Export
	}
	return budget.General
}

type subject struct {
	host string
	hash uint32
}

// subjectOf names what u asks for. Requests of one method about one account are alike.
func subjectOf(u *url.URL) uint32 {
	return uint32(xxhash.Sum64String(u.Path+"?"+cmp.Or(u.Query().Get("did"), u.RawQuery))) | 1
}

// send makes one request under a permit, and reports how it fared.
func (cl *Client) send(ctx context.Context, c *Call, u *url.URL, asked subject, trusted bool) (resp *http.Response, err error) {
	host := asked.host
	// The host counts from the request's arrival, so the time to connect is left out.
	var connected atomic.Int64
	var slot *slots.Slot
	req, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) {
			if !info.Reused || !cl.servers.Contains(host) { // Naming it hashes a certificate.
				cl.servers.Add(host, serverOf(info.Conn))
			}
		},
		WroteRequest: func(httptrace.WroteRequestInfo) {
			connected.Store(int64(time.Since(clockOrigin)))
			slot.Sent()
		},
	}), http.MethodGet, u.String(), nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("User-Agent", cl.UserAgent())
	if login := cl.cfg.Logins[host]; login != nil && trusted {
		password, _ := login.Password()
		req.SetBasicAuth(login.Username(), password)
	}

	if !cl.cfg.Joined(ctx) {
		return nil, context.Cause(ctx)
	}
	if err := cl.admit(ctx, c, host, routeOf(u)); err != nil {
		return nil, err
	}
	c.permit.Subject = asked.hash
	before, _ := cl.outwaited.Peek(asked)
	patience := before.patience(c.permit.Terms)
	slot, c.slot, c.sent = c.slot, nil, time.Now()
	resp, err = cl.guard.Do(req.WithContext(slot.Begin(req.Context(), patience)), trusted, c.maxBytes)
	if host == cl.cfg.Seed && ctx.Err() == nil {
		cl.noteSeed(resp)
	}
	now := time.Now()
	waited := now.Sub(c.sent)
	took := min(waited, now.Sub(clockOrigin)-time.Duration(connected.Load()))
	if err == nil {
		outcome, headers := outcomeOf(resp.StatusCode), headersOf(resp, now)
		finish := c.report(outcome, headers, took)
		resp.Body = slot.Replied(resp.Body, took, func(t slots.Timing, err error) { finish(cl.finishOf(ctx, asked, outcome, t, err)) })
		if c.StandIn = headers.StandIn; trusted && cl.cfg.OnTrustedReply != nil {
			cl.cfg.OnTrustedReply(host, resp.Header)
		}
		return resp, nil
	}
	err = slot.Err(err)
	switch slot.Release(); {
	case errors.Is(err, ErrRefused), errors.Is(err, guard.ErrNoSocket):
		c.returnPermits()
	case errors.Is(err, guard.ErrReusedConnection):
		c.report(budget.Abandoned, budget.Headers{}, took)(budget.Finish{})
		return cl.send(ctx, c, u, asked, trusted) // With another permit.
	case ctx.Err() != nil && took < slowReply:
		c.report(budget.Abandoned, budget.Headers{}, took)(budget.Finish{})
	case connected.Load() == 0:
		c.report(budget.Failed, budget.Headers{}, waited)(budget.Finish{})
	default:
		c.report(budget.Failed, budget.Headers{}, waited)(cl.finishOf(ctx, asked, budget.Failed, slots.Timing{Took: took, Silence: took}, err))
	}
	return nil, err
}

// timeouts counts how a subject's requests have run out of patience. Others may succeed meanwhile, if it alone is large.
type timeouts struct{ silences, trickles int }

// patience adds to a permit's terms. A trickle may never end, so it earns time slowly.
func (t timeouts) patience(terms budget.Terms) slots.Patience {
	stretch := func(wait time.Duration) time.Duration {
		wait = max(wait, budget.LeastPatience)
		return max(budget.Stretch(wait, terms.Timeouts), budget.Stretch(wait, t.silences))
	}
	behind := min(budget.LeastPatience<<min(max(t.trickles-2, 0), 8), budget.MaxPatience)
	return slots.Patience{First: stretch(terms.First), Stall: stretch(terms.Stall), Behind: behind, Alive: terms.Alive}
}

// finishOf says what the end of a request shows of its host's speed.
func (cl *Client) finishOf(ctx context.Context, asked subject, headers budget.Outcome, t slots.Timing, err error) budget.Finish {
	f := budget.Finish{Took: t.Took, Silence: t.Silence}
	switch before, known := cl.outwaited.Peek(asked); {
	case errors.Is(err, slots.ErrSilent):
		f.Outcome = budget.Failed
		cl.outwaited.Add(asked, timeouts{before.silences + 1, before.trickles})
	case errors.Is(err, slots.ErrTrickle):
		cl.outwaited.Add(asked, timeouts{before.silences, before.trickles + 1})
	case errors.Is(err, slots.ErrCut), err != nil && ctx.Err() != nil, headers == budget.Refused:
	case headers.IsFailure():
		f.Outcome = budget.Unavailable
	case err == nil:
		f.Outcome = budget.Succeeded
		if known && t.Took < slowReply {
			cl.outwaited.Remove(asked)
		} else if known {
			cl.outwaited.Add(asked, timeouts{min(before.silences, 1), before.trickles}) // It will be slow next time too.
		}
	}
	return f
}

// A caller that gives up after this long counts as the host's failure, and a request that has waited so long may be cut off.
const slowReply = 5 * time.Second

var clockOrigin = time.Now()

func headersOf(resp *http.Response, now time.Time) budget.Headers {
	headers := budget.ParseHeaders(resp.Header, now)
	headers.StandIn = outcomeOf(resp.StatusCode) == budget.Succeeded && strings.HasPrefix(resp.Header.Get("Content-Type"), "text/html")
	return headers
}

func outcomeOf(status int) budget.Outcome {
	switch {
	case status == http.StatusTooManyRequests:
		return budget.Refused
	case status >= http.StatusBadGateway && status <= http.StatusGatewayTimeout,
		status >= 520 && status <= 530: // as Cloudflare answers for a server that it cannot reach
		return budget.Unavailable
	case status/100 == 2:
		return budget.Succeeded
	}
	return budget.Answered
}
