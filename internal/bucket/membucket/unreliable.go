package membucket

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/bucket"
	"github.com/larkfeed/atmirror/internal/syncx"
)

var errNoReply = errors.New("the store's reply was lost")

// Fate is what becomes of a write.
type Fate int

// The fates.
const (
	Done      Fate = iota
	Dropped        // it fails
	ReplyLost      // it fails, and has taken effect
	Late           // it fails, and takes effect later
	Repeated       // it succeeds, and takes effect again later
	fates
)

// Unreliable is a bucket whose calls take a while, and of whose writes some go wrong.
type Unreliable struct {
	bucket.Bucket
	latest time.Duration
	late   sync.WaitGroup

	mu    sync.Mutex
	dice  *rand.Rand
	share float64
	met   [fates]int
}

// NewUnreliable has a share of the writes go wrong. None takes effect later than some time after its call.
func NewUnreliable(b bucket.Bucket, seed uint64, share float64, latest time.Duration) *Unreliable {
	return &Unreliable{Bucket: b, latest: latest, dice: rand.New(rand.NewPCG(seed, 0)), share: share}
}

// Open is a [bucket.Opener] that gives u for every address.
func (u *Unreliable) Open(context.Context, string) (bucket.Bucket, error) { return u, nil }

// Mend ends the faults, waits for the late writes, and counts the writes by their Fate.
func (u *Unreliable) Mend() []int {
	u.mu.Lock()
	met := u.met
	u.share = 0
	u.mu.Unlock()
	u.late.Wait()
	return met[:]
}

// Put implements [bucket.Bucket].
func (u *Unreliable) Put(ctx context.Context, key string, body io.ReadSeeker) error {
	data, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	return u.write(ctx, func(ctx context.Context) error { return u.Bucket.Put(ctx, key, bytes.NewReader(data)) })
}

// Delete implements [bucket.Bucket].
func (u *Unreliable) Delete(ctx context.Context, keys ...string) error {
	return u.write(ctx, func(ctx context.Context) error { return u.Bucket.Delete(ctx, keys...) })
}

func (u *Unreliable) write(ctx context.Context, effect func(context.Context) error) error {
	u.mu.Lock()
	fate, delay := Done, time.Duration(u.dice.Int64N(int64(u.latest)))
	if u.dice.Float64() < u.share {
		fate = Dropped + Fate(u.dice.IntN(int(fates-Dropped)))
	}
	if u.met[fate]++; fate == Late || fate == Repeated {
		u.late.Go(func() {
			time.Sleep(delay)
			_ = effect(context.WithoutCancel(ctx)) // Nobody waits for it.
		})
	}
	u.mu.Unlock()
	if syncx.Sleep(ctx, delay/100); fate == Dropped || fate == Late {
		return errNoReply
	} else if err := effect(ctx); err != nil || fate != ReplyLost {
		return err
	}
	return errNoReply
}
