package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"sync"

	"google.golang.org/grpc/credentials"
)

// TLS makes a system call, and so a packet and a wake-up of the peer, for each record of 16 KB.
// That costs more than its cipher. So a connection's records go to the kernel, and come from it, many at a time.
const (
	writeBufferBytes = 256 << 10
	readBufferBytes  = 128 << 10
)

// bufferedTLS is TLS over a bufferedConn.
type bufferedTLS struct {
	credentials.TransportCredentials
}

func newCredentials(conf *tls.Config) bufferedTLS { return bufferedTLS{credentials.NewTLS(conf)} }

func (b bufferedTLS) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	below := newBufferedConn(raw)
	return below.under(b.TransportCredentials.ClientHandshake(ctx, authority, below))
}

func (b bufferedTLS) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	below := newBufferedConn(raw)
	return below.under(b.TransportCredentials.ServerHandshake(below))
}

func (b bufferedTLS) Clone() credentials.TransportCredentials {
	return bufferedTLS{b.TransportCredentials.Clone()}
}

// bufferedConn lies between TLS and the socket.
type bufferedConn struct {
	net.Conn
	in *bufio.Reader

	mu   sync.Mutex // TLS also writes as it reads and closes.
	held *[]byte    // nil unless a gatheringConn is writing
}

var spareWriteBuffers = sync.Pool{New: func() any { return new([]byte) }}

func newBufferedConn(raw net.Conn) *bufferedConn {
	return &bufferedConn{Conn: raw, in: bufio.NewReaderSize(raw, readBufferBytes)}
}

func (c *bufferedConn) under(secure net.Conn, info credentials.AuthInfo, err error) (net.Conn, credentials.AuthInfo, error) {
	if err != nil {
		return nil, nil, err
	}
	return gatheringConn{secure, c}, info, nil
}

func (c *bufferedConn) Read(p []byte) (int, error) { return c.in.Read(p) }

func (c *bufferedConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	if c.held == nil {
		c.mu.Unlock()
		return c.Conn.Write(p)
	}
	defer c.mu.Unlock()
	*c.held = append(*c.held, p...)
	return len(p), nil
}

func (c *bufferedConn) holdIn(buf *[]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = buf
}

// gatheringConn lies above TLS. One goroutine writes to it at a time.
type gatheringConn struct {
	net.Conn
	below *bufferedConn
}

func (c gatheringConn) Write(p []byte) (int, error) {
	records := spareWriteBuffers.Get().(*[]byte)
	defer spareWriteBuffers.Put(records)
	*records = (*records)[:0]
	c.below.holdIn(records)
	n, err := c.Conn.Write(p)
	if c.below.holdIn(nil); err == nil {
		_, err = c.below.Conn.Write(*records)
	}
	return n, err
}

// Close leaves out TLS's closing alert. That would wait five seconds for a peer that has stopped
// reading, and a stopping server closes one connection at a time. HTTP/2 marks its own ends.
func (c gatheringConn) Close() error { return c.below.Close() }
