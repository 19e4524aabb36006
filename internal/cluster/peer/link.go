package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
)

// link is one watched connection. gRPC redials it after an outright failure.
type link struct {
	linkKey
	pool  *Pool
	conn  *grpc.ClientConn
	asked bool // someone has wanted it; under pool.mu

	reads    atomic.Uint64 // rises whenever bytes arrive
	users    atomic.Int32  // calls and streams in flight
	watching atomic.Bool
	suspect  atomic.Bool           // its predecessor fell silent, and it has not been answered yet
	failure  atomic.Pointer[error] // why it is down, in better words than gRPC's
}

func (p *Pool) newLink(key linkKey) (l *link, err error) {
	l = &link{linkKey: key, pool: p}
	l.conn, err = grpc.NewClient("passthrough:///"+key.addr,
		grpc.WithContextDialer(l.dial),
		grpc.WithTransportCredentials(handshaker{newCredentials(p.tls), l}),
		grpc.WithWriteBufferSize(writeBufferBytes), grpc.WithReadBufferSize(0),
		grpc.WithDisableServiceConfig(), grpc.WithDisableRetry(),
		grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 250 * time.Millisecond},
			MinConnectTimeout: 2 * time.Second,
		}),
		grpc.WithIdleTimeout(time.Minute), // also ends the redialling of a node that nobody asks for
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rawCodec{}),
			grpc.MaxCallRecvMsgSize(MaxMessage), grpc.MaxCallSendMsgSize(MaxMessage)),
	)
	return l, err
}

func (l *link) acquire() (err error) {
	if l.suspect.Load() {
		err = fmt.Errorf("%s is %w: %w", l.addr, ErrUnreachable, ErrSilent)
	} else {
		l.users.Add(1)
	}
	if l.watching.CompareAndSwap(false, true) {
		go l.watch()
	}
	return err
}

func (l *link) release() { l.users.Add(-1) }

// watch runs while the link is in use or suspect.
func (l *link) watch() {
	for l.conn.GetState() != connectivity.Shutdown {
		before := l.reads.Load()
		if !l.suspect.Load() {
			time.Sleep(patience[l.lane] / 4)
			if l.users.Load() == 0 {
				// A user that arrives just now either starts a watcher or is seen here.
				l.watching.Store(false)
				if l.users.Load() == 0 || !l.watching.CompareAndSwap(false, true) {
					return
				}
			}
		}
		if l.reads.Load() == before && l.pingTimesOut() && l.reads.Load() == before {
			l.failure.Store(&ErrSilent)
			l.pool.replace(l)
			return
		}
		l.suspect.Store(false) // it answered, or it fails quickly by itself
	}
}

// pingTimesOut waits in steps, each of which also waits its turn to run. A node that is
// short of CPU, or was paused, would otherwise take its own delay for the peer's silence.
func (l *link) pingTimesOut() bool {
	const steps = 10
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		defer cancel()
		for step := 0; step < steps && ctx.Err() == nil; step++ {
			time.Sleep(patience[l.lane] / steps)
			runtime.Gosched()
		}
	}()
	return l.ping(ctx) != nil && ctx.Err() != nil
}

func (l *link) ping(ctx context.Context) error {
	var req, resp []byte
	return l.conn.Invoke(ctx, "/"+service+"/"+pingMethod, &req, &resp)
}

// down reports whether calls fail at once.
func (l *link) down() bool {
	return l.suspect.Load() || l.conn.GetState() == connectivity.TransientFailure
}

func (l *link) dial(ctx context.Context, _ string) (net.Conn, error) {
	if l.via != "" {
		return countingConn{l.pool.tunnel(l.linkKey), &l.reads}, nil
	}
	conn, err := l.pool.dial(ctx, l.addr)
	if err != nil {
		l.failure.Store(&err)
		return nil, err
	}
	return countingConn{conn, &l.reads}, nil
}

type countingConn struct {
	net.Conn
	reads *atomic.Uint64
}

func (c countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.reads.Add(1)
	}
	return n, err
}

// handshaker keeps the cause of a failed handshake, which gRPC flattens to text.
type handshaker struct {
	credentials.TransportCredentials
	link *link
}

func (h handshaker) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := h.TransportCredentials.ClientHandshake(ctx, authority, raw)
	var cause *error
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		cause = &ErrWrongSecret
	} else if _, ok := errors.AsType[tls.RecordHeaderError](err); ok {
		cause = &ErrNotPeer
	}
	h.link.failure.Store(cause)
	return conn, info, err
}

func (h handshaker) Clone() credentials.TransportCredentials {
	return handshaker{h.TransportCredentials.Clone(), h.link}
}
