package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/nodeapi"
	"github.com/larkfeed/atmirror/internal/server"
)

// client holds the flags of a command that talks to a running node.
type client struct {
	Node     nodeNames `group:"Connection" default:"${listen}" placeholder:"ADDR" help:"HTTP address or URL of any node (default ${default})."`
	Password string    `group:"Connection" placeholder:"TEXT" help:"The node's password. Prefer the variable."`
}

// nodeNames has all that --node names, with commas between them. Only a command that follows a feed takes several.
type nodeNames string

func (n *nodeNames) Decode(ctx *kong.DecodeContext) error {
	var more string
	err := ctx.Scan.PopValueInto("address", &more)
	*n = nodeNames(strings.Join(slices.Compact(append(n.list(), nodeNames(more).list()...)), ","))
	return err
}

func (n nodeNames) list() []string { return trimmed(strings.Split(string(n), ",")) }

// sameRequest follows no redirect that turns an order into a GET, whose answer would pass for the order's.
var sameRequest = &http.Client{CheckRedirect: func(next *http.Request, before []*http.Request) error {
	if next.Method != before[0].Method || len(before) > 10 {
		return http.ErrUseLastResponse
	}
	return nil
}}

// open returns the body of a successful reply. in, unless nil, is sent as JSON.
func (c client) open(ctx context.Context, method, path string, in any) (io.ReadCloser, error) {
	if len(c.Node.list()) > 1 {
		return nil, usageError{errors.New("--node: this command takes one node, and not a list")}
	}
	var body bytes.Buffer
	if in != nil {
		if err := json.NewEncoder(&body).Encode(in); err != nil {
			return nil, err
		}
	}
	req, err := nodeapi.NewRequest(ctx, method, string(c.Node), path, c.Password, &body)
	if err != nil {
		return nil, usageError{fmt.Errorf("--node: %w", err)}
	}
	resp, err := sameRequest.Do(req)
	if err != nil {
		return nil, fmt.Errorf("no answer from %s; is a node running there? Name another with --node: %w", req.URL.Host, errors.Unwrap(err))
	}
	if resp.StatusCode == http.StatusOK {
		return openReply{resp.Body, resp.Header}, nil
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusUnauthorized {
		return nil, refusal{fmt.Errorf("%s wants its password: set ATMIRROR_PASSWORD to the one it runs with", req.URL.Host)}
	}
	name, message := nodeapi.Refusal(resp)
	if err = errors.New(printable(message)); resp.StatusCode < http.StatusInternalServerError {
		err = refusal{err}
	} else if name == server.NotBackedUp {
		err = notBackedUp{err}
	} else if resp.StatusCode == http.StatusServiceUnavailable {
		err = unavailable{err}
	}
	return nil, err
}

// openReply is what open returns.
type openReply struct {
	io.ReadCloser
	header http.Header
}

// refusal is the error of a request that the node has turned down. After any other, it may have done some of it.
type refusal struct{ error }

// notBackedUp is the error of an order that is in force. So the rest of a long list must still be sent.
type notBackedUp struct{ error }

// unavailable is the error of a request that may work if it is made again.
type unavailable struct{ error }

// call is open for a quick request. The reply is decoded into out, unless that is nil.
func (c client) call(ctx context.Context, method, path string, in, out any) error {
	ctx, cancel := context.WithTimeout(ctx, httpjson.Timeout+5*time.Second)
	defer cancel()
	return c.await(ctx, method, path, in, out)
}

// await is call with no limit of time.
func (c client) await(ctx context.Context, method, path string, in, out any) error {
	body, err := c.open(ctx, method, path, in)
	if err != nil {
		return err
	}
	defer body.Close()
	if out == nil {
		var reply struct{ Status string }
		if err := json.NewDecoder(body).Decode(&reply); err != nil || reply.Status != "ok" {
			return errors.Join(fmt.Errorf("%s has not confirmed that; is it a node's HTTP address?", c.Node), err)
		}
		return nil
	}
	return json.NewDecoder(body).Decode(out)
}

// order is call for a request that changes something. It says so when that worked.
func (c client) order(ctx context.Context, out io.Writer, method, path, outcome string) error {
	if err := c.call(ctx, method, path, nil, nil); err != nil {
		return err
	}
	_, err := fmt.Fprintln(out, outcome)
	return err
}

// showFlags holds the flags of a command that shows one reply.
type showFlags struct {
	client
	JSON bool `name:"json" help:"Print the node's reply as it is."`
}

// show prints the reply to a GET: as JSON if so asked, and otherwise by print.
func show[T any](ctx context.Context, q showFlags, path string, out io.Writer, print func(*table, T)) error {
	var raw json.RawMessage
	if err := q.call(ctx, http.MethodGet, path, nil, &raw); err != nil {
		return err
	}
	if q.JSON {
		_, err := fmt.Fprintf(out, "%s\n", raw)
		return err
	}
	var reply T
	if err := json.Unmarshal(raw, &reply); err != nil {
		return err
	}
	t := newTable(out)
	print(t, reply)
	return t.Flush()
}
