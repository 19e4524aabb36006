package tap

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

const (
	leaseFor   = 3 * time.Second
	renewEvery = leaseFor / 6
)

var errLeaseOver = errors.New("the hub has not been heard from, and may have given these events to others")

// attachment is one client's stream from the hub, held under a lease. A stream
// to or from a node that hangs stays open for many seconds, in which every repo
// with an event on it would wait.
type attachment struct {
	io.ReadCloser
	id      uint64
	renewed atomic.Pointer[time.Time] // no later than the hub has it
	closed  atomic.Bool
	written atomic.Uint64 // bytes of frames, to the client
	batch   []byte
}

func (s *Service) attach(ctx context.Context) (*attachment, error) {
	a, began := &attachment{id: rand.Uint64()}, time.Now()
	a.renewed.Store(&began)
	var err error
	a.ReadCloser, err = s.events.Open(ctx, hubShard, a.id)
	return a, err
}

// next returns a batch of whole frames, which is valid until the next call. A
// node that wakes from a pause must not send old events after their successors.
func (a *attachment) next() ([]byte, error) {
	var header [batchHeaderBytes]byte
	if _, err := io.ReadFull(a, header[:]); err != nil {
		return nil, err
	}
	n := int(binary.BigEndian.Uint32(header[:]))
	a.batch = slices.Grow(a.batch[:0], n)[:n]
	_, err := io.ReadFull(a, a.batch)
	if err == nil && !a.held() {
		err = errLeaseOver
	}
	return a.batch, err
}

// held reports whether its events are still this client's to send.
func (a *attachment) held() bool {
	return !a.closed.Load() && time.Since(*a.renewed.Load()) <= leaseFor
}

func (a *attachment) Close() error {
	a.closed.Store(true)
	return a.ReadCloser.Close()
}
