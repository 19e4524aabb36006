package server

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/export"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/tap"
)

const (
	// requestBytes is what any request costs: its goroutines, buffers and a small answer.
	requestBytes = 32 << 10
	// A client that takes less than pieceBytes, or sends nothing, in clientPatience is cut off.
	pieceBytes     = 64 << 10
	clientPatience = time.Minute
	// unsentBytes is how much the system may hold for a connection beyond what is on the wire.
	// Left alone it takes megabytes for each client that has stopped reading.
	unsentBytes = 128 << 10
)

// neverRefused are the routes by which an operator sees that the node is short of memory.
var neverRefused = []string{"/healthz", "/readyz", "/restartz", "/metrics", "/v1/status", "/v1/history"}

// budgeted charges each request to a claim of its own, and puts deadlines on its body and its answer.
// A handler that takes the connection over sets its own.
func budgeted(open func() *memory.Claim, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := &client{ResponseWriter: w, control: http.NewResponseController(w), claim: open(), endTurn: func() {}}
		c.spared = r.URL.Path == backupPath || r.Method == http.MethodPost && strings.HasPrefix(r.URL.Path, export.Path)
		defer c.claim.Close()
		defer c.extendWrite() // for what is still buffered when the handler returns
		r = r.WithContext(query.NotingGaps(memory.WithClaim(r.Context(), c.claim)))
		c.reads = r.Context()
		if r.Body != http.NoBody {
			c.extendRead() // The http package reads what a handler leaves of a body.
			r.Body = clientBody{r.Body, c}
		}
		// A head larger than any probe's gets no favour, since strangers can probe too.
		if head := headBytes(r); slices.Contains(neverRefused, r.URL.Path) && head <= requestBytes {
			c.claim.Add(requestBytes)
		} else if err := c.claim.Take(r.Context(), requestBytes+head); err != nil {
			refuseForNow(c, r, err)
			return
		}
		next.ServeHTTP(c, r)
	})
}

// client is the connection of one request. Its deadlines fail only once it has
// closed, which the next read or write reports.
type client struct {
	http.ResponseWriter
	control *http.ResponseController
	claim   *memory.Claim
	// reads is the context of the request, until its header is written.
	reads context.Context
	// spared keeps a short stall from ending hours of work, whoever waits for memory.
	spared bool
	// ownDeadline is set once the handler has set a write deadline, or taken the connection.
	ownDeadline bool
	// endTurn is called before it waits for the client, who must not decide how long others wait.
	endTurn func()
}

func (c *client) extendRead() { _ = c.control.SetReadDeadline(time.Now().Add(clientPatience)) }

func (c *client) extendWrite() {
	if !c.ownDeadline {
		_ = c.control.SetWriteDeadline(time.Now().Add(clientPatience))
	}
}

// await runs one read or write, which the pool may end if it stalls while others lack memory.
func (c *client) await(setDeadline func(time.Time) error, transfer func()) {
	if c.endTurn(); !c.spared {
		done := c.claim.Sending(func() { _ = setDeadline(time.Now()) })
		defer done()
	}
	transfer()
}

// markPartial is for the routes that are no [httpjson.Handler].
func (c *client) markPartial() {
	if c.reads == nil {
		return
	} else if gaps := query.GapsOf(c.reads); gaps != 0 {
		c.Header().Set(httpjson.PartialHeader, gaps.String())
	}
	c.reads = nil
}

func (c *client) WriteHeader(code int) {
	if code >= http.StatusOK {
		c.markPartial()
	}
	c.ResponseWriter.WriteHeader(code)
}

func (c *client) Write(p []byte) (written int, err error) {
	c.markPartial()
	c.claim.Add(int64(len(p)))
	defer c.claim.Add(-int64(len(p)))
	for first := true; first || err == nil && written < len(p); first = false {
		var n int
		c.extendWrite()
		c.await(c.control.SetWriteDeadline, func() { n, err = c.ResponseWriter.Write(p[written:min(written+pieceBytes, len(p))]) })
		written += n
	}
	return written, err
}

func (c *client) FlushError() (err error) {
	c.markPartial()
	c.extendWrite()
	c.await(c.control.SetWriteDeadline, func() { err = c.control.Flush() })
	return err
}

func (c *client) Flush() { _ = c.FlushError() } // The next write fails too.

func (c *client) SetWriteDeadline(deadline time.Time) error {
	c.ownDeadline = true
	return c.control.SetWriteDeadline(deadline)
}

func (c *client) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	c.ownDeadline = true
	c.endTurn()
	return c.control.Hijack()
}

func (c *client) Unwrap() http.ResponseWriter { return c.ResponseWriter }

type clientBody struct {
	io.ReadCloser
	client *client
}

func (b clientBody) Read(p []byte) (n int, err error) {
	c := b.client
	c.extendRead()
	c.await(c.control.SetReadDeadline, func() { n, err = b.ReadCloser.Read(p) })
	if errors.Is(err, io.EOF) { // From here on, a read that timed out would cancel the request.
		_ = c.control.SetReadDeadline(time.Time{})
	}
	return n, err
}

// refuseForNow answers a request that may be sent again.
func refuseForNow(w http.ResponseWriter, r *http.Request, err error) {
	if r.URL.Path == tap.ChannelPath {
		panic(http.ErrAbortHandler) // Tap's client would take an error status as final.
	} else if opensPage(r) {
		writeWaitPage(w, err)
		return
	}
	httpjson.WriteError(w, err)
}
