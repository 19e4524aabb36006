package guard

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
)

// direct speaks HTTP/1.1 on the caller's goroutine, where a Transport has two of its own for each connection.
// It is a trial: it has no TLS, calls no trace, and neither bounds nor watches its idle connections.
type direct struct {
	dial func(ctx context.Context, network, address string) (net.Conn, error)

	mu   sync.Mutex
	idle map[string][]*directConn
}

type directConn struct {
	net.Conn
	in  *bufio.Reader
	out *bufio.Writer
}

func (d *direct) take(ctx context.Context, host string) (*directConn, error) {
	d.mu.Lock()
	if idle := d.idle[host]; len(idle) > 0 {
		defer d.mu.Unlock()
		d.idle[host] = idle[:len(idle)-1]
		return idle[len(idle)-1], nil
	}
	d.mu.Unlock()
	conn, err := d.dial(ctx, "tcp", host)
	return &directConn{conn, bufio.NewReader(conn), bufio.NewWriterSize(conn, 512)}, err
}

func (d *direct) put(host string, c *directConn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.idle == nil {
		d.idle = map[string][]*directConn{}
	}
	d.idle[host] = append(d.idle[host], c)
}

func (d *direct) RoundTrip(req *http.Request) (resp *http.Response, err error) {
	c, err := d.take(req.Context(), req.URL.Host)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(req.Context(), func() { c.Close() })
	if err = req.Write(c.out); err == nil {
		err = c.out.Flush()
	}
	if err == nil {
		resp, err = http.ReadResponse(c.in, req)
	}
	if err == nil {
		resp.Body = &directBody{resp.Body, func() {
			if !resp.Close && stop() {
				d.put(req.URL.Host, c)
			}
		}}
	}
	return resp, err
}

type directBody struct {
	io.ReadCloser
	ended func()
}

func (b *directBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err == io.EOF {
		b.ended()
	}
	return n, err
}
