package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
)

// handle serves a call between members, in CBOR.
func handle[Req, Resp any](c *Endpoint, name string, fn func(context.Context, Req) (Resp, error)) {
	HandleAny(c, name, func(ctx context.Context, h peer.Header, req Req) (resp Resp, err error) {
		if err := c.cluster.Admit(ctx, h); err != nil {
			return resp, err
		}
		return fn(ctx, req)
	})
}

// HandleAny serves a call from any node that has the secret.
func HandleAny[Req, Resp any](c *Endpoint, name string, fn func(context.Context, peer.Header, Req) (Resp, error)) {
	c.Service.Handle(name, func(ctx context.Context, h peer.Header, data []byte) ([]byte, error) {
		var req Req
		if err := decoder.Unmarshal(data, &req); err != nil {
			return nil, fmt.Errorf("decoding a %s request: %w", name, err)
		}
		resp, err := fn(ctx, h, req)
		if err != nil {
			return nil, err
		}
		return encoder.Marshal(resp)
	})
}

// HandleStream serves a stream from a fellow member.
func (c *Endpoint) HandleStream(name string, fn func(ctx context.Context, from NodeID, s *peer.Stream) error) {
	c.Service.HandleStream(name, func(ctx context.Context, h peer.Header, s *peer.Stream) error {
		if err := c.cluster.Admit(ctx, h); err != nil {
			return err
		}
		return fn(ctx, NodeID(h.From), s)
	})
}

// invoke calls another member.
func (c *Endpoint) invoke(ctx context.Context, to NodeID, name string, req, resp any) error {
	addr, h, err := c.cluster.Reach(to)
	if err != nil {
		return err
	}
	return c.InvokeAt(ctx, addr, h, name, req, resp)
}

// InvokeAt calls an address, which need not be a member's.
func (c *Endpoint) InvokeAt(ctx context.Context, addr string, h peer.Header, name string, req, resp any) error {
	data, err := encoder.Marshal(req)
	if err != nil {
		return err
	}
	if data, err = c.Pool.Call(ctx, addr, h, name, data); err != nil {
		return err
	}
	return decoder.Unmarshal(data, resp)
}

// Open starts a stream to another member, with its first message.
func (c *Endpoint) Open(ctx context.Context, to NodeID, lane peer.Lane, name string, first []byte) (*peer.Stream, error) {
	addr, h, err := c.cluster.Reach(to)
	if err != nil {
		return nil, err
	}
	s, err := c.Pool.Open(ctx, addr, lane, h, name)
	if err != nil {
		return nil, err
	}
	// EOF means that the stream has already ended, and Recv will say why.
	if err := s.Send(first); err != nil && !errors.Is(err, io.EOF) {
		_ = s.Close()
		return nil, err
	}
	return s, nil
}
