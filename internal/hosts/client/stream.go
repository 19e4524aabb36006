package client

import (
	"context"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
	"github.com/larkfeed/atmirror/internal/machine"
)

// OpenStream dials a host's stream, guarded and budgeted like any request. It follows no redirect.
func (cl *Client) OpenStream(ctx context.Context, ws machine.WebSocket, target string) (*websocket.Conn, *http.Response, error) {
	u, err := url.Parse(strings.Replace(target, "ws", "http", 1))
	if err != nil {
		return nil, nil, err
	}
	host, err := Origin(u)
	if err != nil {
		return nil, nil, err
	}
	c := &Call{Class: priority.Repair}
	defer c.GiveBack()
	if err := cl.admit(ctx, c, host, budget.General); err != nil {
		return nil, nil, err
	}
	u.RawQuery = ""
	c.permit.Subject = subjectOf(u)
	ws.Net, ws.UserAgent = cl.guard.Network(u.Scheme == "https"), cl.UserAgent()
	sent := time.Now()
	conn, resp, err := ws.Open(c.slot.Begin(ctx, timeouts{}.patience(budget.Terms{})), target)
	// A proxy that cannot pass a WebSocket on says nothing of how other requests will fare.
	if resp == nil || resp.StatusCode >= http.StatusInternalServerError {
		c.report(budget.Abandoned, budget.Headers{}, time.Since(sent))(budget.Finish{})
	} else {
		c.report(outcomeOf(resp.StatusCode), headersOf(resp, time.Now()), time.Since(sent))(budget.Finish{})
	}
	return conn, resp, err
}
