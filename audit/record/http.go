package record

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

// requestTimeout is longer than the 15 s for which a node may wait out a failover.
const requestTimeout = 20 * time.Second

// malformedError is an answer that the docs rule out, whatever the state of the repo.
type malformedError struct{ error }

func malformed(format string, args ...any) error { return malformedError{fmt.Errorf(format, args...)} }

// refusal is an error reply.
type refusal struct {
	Status  int
	Name    string `json:"error"`
	Message string `json:"message"`
}

func (e *refusal) Error() string { return fmt.Sprintf("%d %s: %s", e.Status, e.Name, e.Message) }

func refusedAs(err error, name string) bool {
	var e *refusal
	return errors.As(err, &e) && e.Name == name
}

// send returns the body of a successful reply that ended cleanly.
func (r *recorder) send(ctx context.Context, node int, method, route string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, "http://"+r.cfg.Nodes[node]+route, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.SetBasicAuth("admin", r.cfg.Password)
	if body != nil {
		req.Header.Set("Content-Type", "application/json")
	}
	resp, err := r.client.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	if err != nil || resp.StatusCode/100 == 2 {
		return reply, err
	}
	refused := &refusal{Status: resp.StatusCode}
	if json.Unmarshal(reply, refused) != nil {
		refused.Message = fmt.Sprintf("%.100q", reply)
	}
	return nil, refused
}

func (r *recorder) sendJSON(ctx context.Context, node int, method, route string, body []byte, into any) error {
	reply, err := r.send(ctx, node, method, route, body)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(reply, into); err != nil {
		return malformed("%s: %w", route, err)
	}
	return nil
}

// call times ask, and records its failure unless the run is ending.
func (r *recorder) call(ctx context.Context, node int, ask func() error) (Call, bool) {
	call := Call{Node: node, Start: now()}
	err := ask()
	call.End = now()
	if err != nil && ctx.Err() == nil {
		// Only 503 is documented to say nothing about the thing asked for.
		var refused *refusal
		bad := errors.As(err, &malformedError{}) || errors.As(err, &refused) && refused.Status != http.StatusServiceUnavailable
		r.note(func(rec *Record) { rec.Failures = append(rec.Failures, Failure{call, err.Error(), bad}) })
	}
	return call, err == nil
}

func (r *recorder) ready(ctx context.Context, node int) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := r.send(ctx, node, http.MethodGet, "/readyz", nil)
	return err == nil
}

// listens reports whether the node's process is there, even if it hangs.
func (r *recorder) listens(ctx context.Context, node int) bool {
	conn, err := (&net.Dialer{Timeout: 3 * time.Second}).DialContext(ctx, "tcp", r.cfg.Nodes[node])
	if err == nil {
		conn.Close()
	}
	return err == nil
}

func (r *recorder) readyNodes(ctx context.Context) (nodes []int) {
	for node := range r.cfg.Nodes {
		if r.ready(ctx, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
