package tap

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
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
	home int // the shard whose leader it has asked
	// ctx bounds the stream, and the calls that carry its acks. It outlasts Close, until the attachment is replaced.
	ctx     context.Context
	end     context.CancelFunc
	id      uint64
	renewed atomic.Pointer[time.Time] // no later than the hub has it
	closed  atomic.Bool
	written atomic.Uint64 // bytes of frames, to the client
	batch   []byte
}

// attach asks the leader of shard 0, and while it gets no answer, that of the first shard which gives one.
func (s *Service) attach(ctx context.Context) (*attachment, error) {
	for home := 0; ; {
		a, began := &attachment{home: home, id: rand.Uint64()}, time.Now()
		a.renewed.Store(&began)
		a.ctx, a.end = context.WithCancel(ctx)
		waiting, answered := context.WithCancel(ctx)
		var watching sync.WaitGroup
		watching.Go(func() {
			if home = s.awaitOtherHome(waiting, a.home); home != a.home {
				a.end()
			}
		})
		var err error
		a.ReadCloser, err = s.events.Open(a.ctx, a.home, a.id)
		answered()
		watching.Wait()
		switch {
		case home == a.home && err == nil:
			return a, nil
		case home == a.home:
			a.end()
			return nil, err
		case err == nil:
			a.Close()
		}
	}
}

// awaitOtherHome returns the first shard that answers, once that is not home. It returns home if ctx ends.
func (s *Service) awaitOtherHome(ctx context.Context, home int) int {
	for syncx.Sleep(ctx, lookPatience) {
		if first := firstOf(s.look.CallWithin(ctx, struct{}{}, lookPatience), home); first != home && ctx.Err() == nil {
			return first
		}
	}
	return home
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
