// Package peer carries bytes between nodes: named calls and streams over gRPC
// with mutual TLS. It knows nothing of shards or membership.
//
// Each peer is reached over up to four connections, one for each [Lane], so
// that Raft never queues behind a snapshot or a large answer.
//
// The hard part is a peer that is paused or cut off: TCP reports nothing for
// minutes, and gRPC's keepalive cannot be set below ten seconds. So a
// connection that is in use is watched. Any byte received proves life; after a
// short silence it is pinged; if the silence lasts, everything in flight on it
// fails and it is replaced, which also skips TCP's retransmission backoff once
// the network heals. Until the replacement answers, calls fail at once. An
// unused connection costs nothing.
//
// A peer that only this node cannot reach is reached through another: see [Detours].
package peer

import (
	"context"
	"errors"
	"io"
	"strconv"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/larkfeed/atmirror/internal/version"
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
	// The rest also match ErrUnreachable.
	ErrSilent       = errors.New("it has stopped answering (paused, overloaded or cut off)")
	ErrWrongSecret  = errors.New("it has a different secret: ATMIRROR_SECRET must be the same on every node")
	ErrNotPeer      = errors.New("it is not a peer port: give the address of its --peer-listen, not of its --listen")
	ErrOtherVersion = errors.New("it runs another version")
)

// Header says who is calling whom. An address outlives the node behind it, so
// the receiver checks it on every call.
type Header struct {
	Cluster  string // the caller's; empty if it is in none
	Addr     string // the caller's
	From, To uint64
	Versions version.Range // at which the caller can work
}

func (h Header) attach(ctx context.Context) context.Context {
	fields := []string{h.Cluster, h.Addr, strconv.FormatUint(h.From, 16), strconv.FormatUint(h.To, 16),
		strconv.Itoa(h.Versions.Oldest), strconv.Itoa(h.Versions.Newest)}
	return metadata.NewOutgoingContext(ctx, metadata.MD{headerKey: fields})
}

func headerOf(ctx context.Context) (h Header) {
	// Format 1 sends four fields, and takes a header of any other length for one that is meant for nobody. Formats 2 and 3 send five.
	fields := append(metadata.ValueFromIncomingContext(ctx, headerKey), "1", "1")
	if len(fields) >= 6 {
		h.Cluster, h.Addr = fields[0], fields[1]
		h.From, _ = strconv.ParseUint(fields[2], 16, 64) // 0 is nobody's id
		h.To, _ = strconv.ParseUint(fields[3], 16, 64)
		oldest, _ := strconv.Atoi(fields[4])
		newest, _ := strconv.Atoi(fields[5])
		h.Versions = version.Range{Oldest: oldest, Newest: max(oldest, newest)}
	}
	return h
}

// Refuse makes an error that the caller sees as ErrUnreachable: the node that
// it wants is not serving at this address.
func Refuse(why error) error { return status.Error(codes.Unavailable, why.Error()) }

// rawCodec sends *[]byte as it is. A stream of bytes goes as *mem.BufferSlice, in buffers that are used again.
type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }

func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	if pooled, ok := v.(*mem.BufferSlice); ok {
		return *pooled, nil
	}
	return mem.BufferSlice{mem.SliceBuffer(*v.(*[]byte))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	if pooled, ok := v.(*mem.BufferSlice); ok {
		data.Ref()
		*pooled = append(*pooled, data...)
	} else {
		*v.(*[]byte) = data.Materialize()
	}
	return nil
}

// chunkPool has buffers of writeChunk bytes. gRPC's own pool would clear each before it is filled.
type chunkPool struct{ sync.Pool }

var chunks = &chunkPool{sync.Pool{New: func() any { return new(make([]byte, writeChunk)) }}}

func (p *chunkPool) Get(length int) *[]byte {
	if length < writeChunk/4 { // A slow reader's window would hold many.
		return new(make([]byte, length))
	}
	b := p.Pool.Get().(*[]byte)
	*b = (*b)[:length]
	return b
}

func (p *chunkPool) Put(b *[]byte) {
	if cap(*b) == writeChunk {
		p.Pool.Put(b)
	}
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
	unread  mem.BufferSlice
	readErr error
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
		if err := s.raw.SendMsg(&mem.BufferSlice{mem.Copy(chunk, chunks)}); err != nil {
			return n, s.explain(err)
		}
		n += len(chunk)
	}
	return n, nil
}

// EndWrite ends the bytes with an empty message. Other messages may follow.
func (s *Stream) EndWrite() error { return s.Send(nil) }

// Read returns io.EOF only after the other end's EndWrite.
func (s *Stream) Read(p []byte) (int, error) {
	if len(s.unread) == 0 && s.readErr == nil {
		if s.readErr = s.explain(s.raw.RecvMsg(&s.unread)); errors.Is(s.readErr, io.EOF) {
			s.readErr = io.ErrUnexpectedEOF
		} else if s.readErr == nil && s.unread.Len() == 0 {
			s.readErr = io.EOF
		}
	}
	n := 0
	for n < len(p) && len(s.unread) > 0 {
		copied, rest := mem.ReadUnsafe(p[n:], s.unread[0]) // It frees a buffer that it has read to the end.
		if n, s.unread[0] = n+copied, rest; rest == nil {
			s.unread = s.unread[1:]
		}
	}
	return n, s.readErr
}

// Close abandons a stream that this node opened, with whatever is still queued.
// A handler ends its stream by returning.
func (s *Stream) Close() error {
	s.close()
	return nil
}
