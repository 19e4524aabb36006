package jetstream

import (
	"bufio"
	"net"
	"net/http"
	"sync"
)

// batchBytes is the most that one write gathers.
const batchBytes = 64 << 10

var batchBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, batchBytes) }}

// batchedConn can gather writes, since the library makes a system call for each message.
type batchedConn struct {
	net.Conn

	mu     sync.Mutex    // The reading goroutine writes too, to answer a ping.
	buffer *bufio.Writer // nil outside a batch
}

func (c *batchedConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.buffer != nil {
		return c.buffer.Write(p)
	}
	return c.Conn.Write(p)
}

// batch sends what write writes in few pieces.
func (c *batchedConn) batch(write func() error) error {
	buffer := batchBuffers.Get().(*bufio.Writer)
	defer batchBuffers.Put(buffer)
	buffer.Reset(c.Conn)
	c.mu.Lock()
	c.buffer = buffer
	c.mu.Unlock()

	err := write()

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.buffer = nil; err != nil {
		return err
	}
	return buffer.Flush()
}

// batchingWriter hands the library a [batchedConn] when it takes the connection over.
type batchingWriter struct {
	http.ResponseWriter
	conn *batchedConn
}

func (w batchingWriter) Hijack() (_ net.Conn, rw *bufio.ReadWriter, err error) {
	w.conn.Conn, rw, err = http.NewResponseController(w.ResponseWriter).Hijack()
	return w.conn, rw, err
}
