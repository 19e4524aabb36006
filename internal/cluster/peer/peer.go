// Package peer carries bytes between nodes: named calls and streams over gRPC
// with mutual TLS. It knows nothing of shards or membership.
//
// Each peer is reached over up to three connections, one for each [Lane], so
// that Raft never queues behind a snapshot or a large answer.
//
// The hard part is a peer that is paused or cut off: TCP reports nothing for
// minutes, and gRPC's keepalive cannot be set below ten seconds. So a
// connection that is in use is watched. Any byte received proves life; after a
// short silence it is pinged; if the silence lasts, everything in flight on it
// fails and it is replaced, which also skips TCP's retransmission backoff once
// the network heals. Until the replacement answers, calls fail at once. An
// unused connection costs nothing.
package peer

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
)

const (
	// MaxMessage bounds one request, answer or stream message.
	MaxMessage = 256 << 20

	service    = "atmirror.Peer"
	pingMethod = "ping"
	headerKey  = "atmirror-route"

	// Fixed windows spare each call gRPC's bandwidth probe. 4 MiB a round trip
	// is 4 GB/s at 1 ms and 130 MB/s at 30 ms.
	window     = 4 << 20
	writeChunk = 256 << 10
)

// Errors of the transport, as opposed to those of a handler.
var (
	// ErrUnreachable means that the call may or may not have run.
	ErrUnreachable = errors.New("unreachable")
	// ErrWrongSecret and ErrNotPeer also match ErrUnreachable.
	ErrWrongSecret = errors.New("it has a different secret: ATMIRROR_SECRET must be the same on every node")
	ErrNotPeer     = errors.New("it is not a peer port: give the address of its --peer-listen, not of its --listen")
)

// Header says who is calling whom. An address outlives the node behind it, so
// the receiver checks it on every call.
type Header struct {
	Cluster  string // without spaces; empty for a node that is in none
	From, To uint64
}

func (h Header) attach(ctx context.Context) context.Context {
	return metadata.NewOutgoingContext(ctx, metadata.MD{headerKey: {fmt.Sprintf("%x %x %s", h.From, h.To, h.Cluster)}})
}

func headerOf(ctx context.Context) (h Header) {
	if v := metadata.ValueFromIncomingContext(ctx, headerKey); len(v) == 1 {
		_, _ = fmt.Sscanf(v[0], "%x %x %s", &h.From, &h.To, &h.Cluster) // a missing part stays zero
	}
	return h
}

// rawCodec sends *[]byte as it is.
type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }

func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(*v.(*[]byte))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	*v.(*[]byte) = data.Materialize()
	return nil
}

// Stream is a two-way stream of messages, which can also be used as a stream
// of bytes. One goroutine may send while another receives.
type Stream struct {
	raw interface {
		SendMsg(any) error
		RecvMsg(any) error
	}
	explain func(error) error
	close   func()
	unread  []byte
}

// Send queues one message and takes ownership of it.
func (s *Stream) Send(msg []byte) error { return s.explain(s.raw.SendMsg(&msg)) }

// Recv returns the next message, or io.EOF once the other end has finished well.
func (s *Stream) Recv() (msg []byte, err error) {
	err = s.raw.RecvMsg(&msg)
	return msg, s.explain(err)
}

func (s *Stream) Write(p []byte) (n int, err error) {
	for n < len(p) {
		chunk := p[n:min(n+writeChunk, len(p))]
		if err := s.Send(bytes.Clone(chunk)); err != nil {
			return n, err
		}
		n += len(chunk)
	}
	return n, nil
}

func (s *Stream) Read(p []byte) (n int, err error) {
	for len(s.unread) == 0 {
		if s.unread, err = s.Recv(); err != nil {
			return 0, err
		}
	}
	n = copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

// Close abandons a stream that this node opened, with whatever is still queued.
// A handler ends its stream by returning.
func (s *Stream) Close() error {
	s.close()
	return nil
}
