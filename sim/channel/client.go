package channel

import (
	"bytes"
	"context"
	"fmt"
	"hash/maphash"
	"net"
	"sync"
	"time"

	"github.com/gorilla/websocket"
)

const workers = 8

type arrival struct {
	message []byte
	at      time.Time
}

// corked holds writes back until the reader is about to wait, so that a burst
// of acks costs one system call.
type corked struct {
	net.Conn
	out        []byte
	beforeRead func()
}

func (c *corked) Write(p []byte) (int, error) {
	c.out = append(c.out, p...)
	return len(p), nil
}

func (c *corked) Read(p []byte) (int, error) {
	if len(c.out) > 0 {
		if _, err := c.Conn.Write(c.out); err != nil {
			return 0, err
		}
		c.out = c.out[:0]
	}
	c.beforeRead()
	return c.Conn.Read(p)
}

// Follow reads the channel at HOST:PORT until it fails or ctx ends. It acks each
// event as it arrives, like an app that takes no time, and judges it beside that.
func (j *Judge) Follow(ctx context.Context, addr string) error {
	var (
		queues  [workers]chan []arrival
		batches [workers][]arrival
		judging sync.WaitGroup
	)
	defer judging.Wait()
	for i := range queues {
		queues[i] = make(chan []arrival, 4096)
		defer close(queues[i])
		judging.Go(func() {
			for batch := range queues[i] {
				for _, a := range batch {
					j.Take(a.message, a.at)
				}
			}
		})
	}
	handOver := func() {
		for i, batch := range batches {
			if len(batch) > 0 {
				queues[i] <- batch
				batches[i] = nil
			}
		}
	}
	defer handOver()

	dialer := websocket.Dialer{ReadBufferSize: 256 << 10, NetDialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return &corked{Conn: conn, beforeRead: handOver}, nil
	}}
	conn, _, err := dialer.DialContext(ctx, "ws://"+addr+"/channel", nil)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var message bytes.Buffer
	var ack []byte
	for {
		message.Reset()
		_, r, err := conn.NextReader()
		if err == nil {
			_, err = message.ReadFrom(r)
		}
		if err != nil {
			return err
		}
		id, did := between(message.Bytes(), `"id":`, ','), between(message.Bytes(), `"did":"`, '"')
		if len(id) == 0 || len(did) == 0 {
			return fmt.Errorf("an event has no id or no DID: %.300s", message.Bytes())
		}
		i := maphash.Bytes(seed, did) % workers
		batches[i] = append(batches[i], arrival{bytes.Clone(message.Bytes()), time.Now()})
		ack = append(append(append(ack[:0], `{"type":"ack","id":`...), id...), '}')
		if err := conn.WriteMessage(websocket.TextMessage, ack); err != nil {
			return err
		}
	}
}

// between finds a field of the envelope, which both programs put before the record.
func between(text []byte, opening string, closing byte) []byte {
	_, text, _ = bytes.Cut(text, []byte(opening))
	return text[:max(0, bytes.IndexByte(text, closing))]
}
