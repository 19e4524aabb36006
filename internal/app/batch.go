package app

import (
	"fmt"
	"time"

	"github.com/larkfeed/atmirror/internal/store/layers"
)

// Limits on what an app writes. Going past one parks the repo.
const (
	MaxKeyBytes   = 4 << 10
	MaxValueBytes = 4 << 20
)

// Batch takes an app's writes for one change. It offers only what is safe while
// other repos change at the same time. Arguments are copied. A Batch is for one
// goroutine, and for the duration of Apply.
type Batch struct {
	draft *layers.Draft
	space layers.Space
	log   func(item []byte)
	now   time.Time
	err   error
}

// NewBatch returns a batch that writes rows to draft and items to log.
func NewBatch(draft *layers.Draft, space layers.Space, log func(item []byte)) *Batch {
	return &Batch{draft: draft, space: space, log: log}
}

// Begin readies b for a change.
func Begin(b *Batch, c *Change) { b.now = c.Time }

// Failure returns the first misuse of b.
func Failure(b *Batch) error { return b.err }

// Get returns the value of a key that is private to this repo, or nil. It sees
// every earlier write for the repo, this batch's included.
func (b *Batch) Get(key []byte) []byte { return b.draft.Get(b.space, key) }

// Put sets a private key.
func (b *Batch) Put(key, value []byte) {
	if b.fits(key, value) {
		b.draft.Put(b.space, key, present(value))
	}
}

// Delete removes a private key.
func (b *Batch) Delete(key []byte) {
	if b.fits(key, nil) {
		b.draft.Put(b.space, key, nil)
	}
}

// Index sets this repo's entry under key in the app's ordered index. Other
// repos may have entries under the same key.
func (b *Batch) Index(key, value []byte) {
	if b.fits(key, value) {
		b.draft.Index(b.space, key, present(value))
	}
}

// Unindex removes this repo's entry under key.
func (b *Batch) Unindex(key []byte) {
	if b.fits(key, nil) {
		b.draft.Index(b.space, key, nil)
	}
}

// Lookup returns the value of this repo's entry under key, or nil.
func (b *Batch) Lookup(key []byte) []byte { return b.draft.Indexed(b.space, key) }

// Add changes a counter that all repos share.
func (b *Batch) Add(key []byte, delta int64) {
	if b.fits(key, nil) {
		b.draft.Add(b.space, key, delta)
	}
}

// AddUntil changes an expiring counter until a time.
func (b *Batch) AddUntil(key []byte, delta int64, until time.Time) {
	if b.fits(key, nil) {
		b.draft.AddUntil(b.space, key, delta, until, b.now)
	}
}

// Append adds an item to the app's log in this repo's shard. The items of one
// change stay together.
func (b *Batch) Append(item []byte) {
	if b.fits(nil, item) {
		b.log(item)
	}
}

func (b *Batch) fits(key, value []byte) bool {
	switch {
	case b.err != nil:
	case len(key) > MaxKeyBytes:
		b.err = fmt.Errorf("a key of %d bytes is over the limit of %d", len(key), MaxKeyBytes)
	case len(value) > MaxValueBytes:
		b.err = fmt.Errorf("a value of %d bytes is over the limit of %d", len(value), MaxValueBytes)
	}
	return b.err == nil
}

func present(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return value
}
