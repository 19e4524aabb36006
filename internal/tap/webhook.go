package tap

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/nodeapi"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// postsAtOnce bounds the requests that an app has to answer. Tap has no bound.
	postsAtOnce = 128
	postTimeout = 30 * time.Second
	// While an app fails every request, each is followed by downPause. Retries alone would flood it, with one for each waiting event.
	downPause = time.Second
	// maxReplyBytes is how much of a reply is read to keep its connection.
	maxReplyBytes = 64 << 10
)

// Webhook has each event posted to an app, in place of the channel. A reply of 2xx is its ack.
type Webhook struct {
	URL string
	// Password, if set, is sent as the user admin's, unless the URL has a user of its own.
	Password string
	// Net defaults to TCP.
	Net machine.Network
}

// Check also refuses a webhook that would send out one of the node's secrets. It leaves the URL out of its error.
func (w Webhook) Check(secrets ...string) error {
	if w.URL == "" {
		return nil
	}
	u, err := url.Parse(w.URL)
	if err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https" {
		return errors.New("the webhook needs a URL with its scheme, like http://localhost:3000/webhook")
	}
	sent := w.Password
	if u.User != nil {
		sent, _ = u.User.Password()
	}
	if slices.ContainsFunc(secrets, func(secret string) bool { return secret != "" && (secret == sent || secret == u.User.Username()) }) {
		return errors.New("the webhook's password is sent out with each event, so it must differ from ATMIRROR_PASSWORD, the read password and the cluster's secret")
	}
	return nil
}

// StartWebhook does nothing without one. Call it once the node has started.
func (s *Service) StartWebhook() {
	if s.cfg.Webhook.URL == "" {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running, posters sync.WaitGroup
	requests := newOpenRequests()
	s.stopWebhook = func() {
		cancel()
		running.Wait()
		defer requests.cancel()
		defer time.AfterFunc(drainPatience, requests.cancel).Stop()
		posters.Wait()
	}
	running.Go(func() {
		refusals := rate.Sometimes{Interval: time.Minute}
		for wait := auditEvery; syncx.Sleep(ctx, wait); {
			err := s.postWhileHome(ctx, requests, &posters)
			if wait = auditEvery; rereads(err) {
				wait = reattachWait
			} else if why := s.refusal(ctx, err); why != nil {
				refusals.Do(func() { s.cfg.Logger.Error("the webhook cannot go on", "err", why) })
			}
		}
	})
}

// postWhileHome runs the hub, if that falls to this node, and posts its events until it stops. Its last requests may still be open then.
func (s *Service) postWhileHome(ctx context.Context, requests *openRequests, posters *sync.WaitGroup) error {
	home := 0
	if _, err := s.lookWithin(ctx, home, lookPatience); err != nil {
		home = firstOf(s.look.CallWithin(ctx, struct{}{}, lookPatience), home)
	}
	h, err := s.ownHub(ctx, home)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { h.stop(ctx.Err()) })()
	p := newPoster(s.cfg, h.queue, requests)
	posters.Go(func() { p.run(h.ctx) })
	s.renew(h, p)
	return context.Cause(h.ctx)
}

// renew lets a hub post only while its home has lately named it as the consumer's holder. A node that is cut off,
// or wakes from a pause, must not post old events once the next hub has ceased to reckon with them.
func (s *Service) renew(h *hub, p *poster) {
	for ; h.ctx.Err() == nil; syncx.Sleep(h.ctx, renewEvery) {
		own, _ := h.sub.Connection(h.home)
		asked := time.Now()
		if state, err := s.lookWithin(h.ctx, h.home, leaseFor); err == nil && own.Opened != 0 && state.Holder == own {
			p.renewed.Store(&asked)
		}
	}
}

func (s *Service) lookWithin(ctx context.Context, shard int, patience time.Duration) (shardState, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return s.look.Call(ctx, shard, struct{}{})
}

// openRequests is shared by a node's posters. An app finishes a request although its caller has hung up, so it keeps its room after its hub has stopped.
type openRequests struct {
	ctx    context.Context // ends as the node stops
	cancel context.CancelFunc
	room   chan struct{}
}

func newOpenRequests() *openRequests {
	o := &openRequests{room: make(chan struct{}, postsAtOnce)}
	o.ctx, o.cancel = context.WithCancel(context.Background())
	return o
}

// poster is the only client of one queue.
type poster struct {
	cfg      Config
	requests *openRequests
	outbox   *outbox
	client   http.Client
	renewed  atomic.Pointer[time.Time]
	// failures counts the requests since the last that succeeded.
	failures atomic.Int64
	warnings rate.Sometimes
}

func newPoster(cfg Config, q *queue, requests *openRequests) *poster {
	p := &poster{cfg: cfg, requests: requests, outbox: newOutbox(q), warnings: rate.Sometimes{Interval: slowestRetry}, client: http.Client{
		// Most redirects turn a POST into a GET, whose 200 would ack an event that nobody has seen.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	p.client.Transport = &http.Transport{
		Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: postsAtOnce, IdleConnTimeout: postTimeout, TLSHandshakeTimeout: postTimeout, ForceAttemptHTTP2: true,
		// A request that fails ends its connection, and so all that the kernel has of it. In HTTP/2 only the pings do that.
		HTTP2: &http.HTTP2Config{SendPingTimeout: postTimeout / 2, PingTimeout: postTimeout / 2},
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			conn, err := cmp.Or(cfg.Webhook.Net, machine.TCP).Dial(ctx, &net.Dialer{Timeout: postTimeout}, address)
			if err != nil {
				return nil, err
			}
			resetOnClose(conn)
			return leasedConn{conn, p}, nil
		},
	}
	p.renewed.Store(new(time.Time))
	return p
}

// leasedConn writes only under its poster's lease. A dial and a handshake come between a request's start and its first byte.
type leasedConn struct {
	net.Conn
	poster *poster
}

func (c leasedConn) Write(b []byte) (int, error) {
	if !c.poster.leased() {
		return 0, errLeaseOver
	}
	return c.Conn.Write(b)
}

func (p *poster) leased() bool { return time.Since(*p.renewed.Load()) <= leaseFor }

func (p *poster) run(ctx context.Context) {
	defer p.client.CloseIdleConnections()
	context.AfterFunc(ctx, p.outbox.close)
	var posting sync.WaitGroup
	for range postsAtOnce {
		posting.Go(func() {
			for p.awaitLease(ctx) { // An event that is taken without it would soon count as late.
				if d := p.outbox.take(); d != nil {
					p.deliver(ctx, d)
				}
			}
		})
	}
	posting.Wait()
}

func (p *poster) awaitLease(ctx context.Context) bool {
	for !p.leased() && syncx.Sleep(ctx, reattachWait) {
	}
	return ctx.Err() == nil
}

func (p *poster) deliver(ctx context.Context, d *delivery) {
	if took, err := p.request(ctx, d); err == nil {
		p.failures.Store(0)
		p.outbox.ack(d)
	} else if ctx.Err() == nil {
		p.warnings.Do(func() { p.cfg.Logger.Warn("the webhook has failed, and is tried again", "id", d.id, "err", err) })
		if p.outbox.retry(d, took); p.failures.Add(1) > postsAtOnce {
			syncx.Sleep(ctx, downPause)
		}
	}
}

// request posts an event unless ctx ends first. Once it has begun, it outlasts ctx.
func (p *poster) request(ctx context.Context, d *delivery) (took time.Duration, _ error) {
	select {
	case p.requests.room <- struct{}{}:
		defer func() { <-p.requests.room }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	if !p.awaitLease(ctx) {
		return 0, ctx.Err()
	}
	began := time.Now()
	posting, hangUp := context.WithTimeoutCause(p.requests.ctx, postTimeout, errNoAnswer)
	defer hangUp()
	err := d.form.post(posting, d.event, func(posting context.Context, event []byte) error {
		err := p.post(posting, event)
		p.doubt(ctx, d, began, err)
		return err
	})
	return time.Since(began), err
}

// doubt follows each request. One that the app has answered is over, but the next hub may have overtaken it.
func (p *poster) doubt(ctx context.Context, d *delivery, began time.Time, err error) {
	l, now, slow := p.outbox.ledger, time.Now(), time.Since(began) > leaseFor
	switch {
	case isUnsent(err):
	case err == nil && slow && (ctx.Err() != nil || !p.leased()):
		l.report(d.event, now, true)
	case err == nil:
	case !p.outbox.doubt(d):
		l.report(d.event, now.Add(p.outbox.doubtFor), true)
	}
	if err != nil && !isUnsent(err) && slow { // It has most likely arrived at once, so the app can be right sooner.
		l.report(d.event, began.Add(p.outbox.doubtFor-leaseFor), false)
	}
}

var errNoAnswer = fmt.Errorf("it has not answered in %v", postTimeout)

func (p *poster) post(ctx context.Context, event []byte) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, p.cfg.Webhook.URL, bytes.NewReader(event))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	if req.URL.User == nil && p.cfg.Webhook.Password != "" {
		req.SetBasicAuth(nodeapi.AdminUser, p.cfg.Webhook.Password)
	}
	resp, err := p.client.Do(req)
	if err != nil {
		return errors.Unwrap(err) // The outer one adds only the URL.
	}
	defer resp.Body.Close()
	_, _ = io.CopyN(io.Discard, resp.Body, maxReplyBytes)
	if resp.StatusCode == http.StatusUnauthorized {
		return errors.New("it answers with status 401: set TAP_ADMIN_PASSWORD to the password that it expects")
	} else if resp.StatusCode/100 != 2 {
		return fmt.Errorf("it answers with status %d", resp.StatusCode)
	}
	return nil
}
