// Package membucket is a bucket in memory, for tests.
package membucket

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/larkfeed/atmirror/internal/bucket"
)

// Bucket is empty when it is zero.
type Bucket struct {
	objects sync.Map // key -> []byte
	before  atomic.Pointer[Hook]
}

// Hook comes before each call, and may delay or fail it. The verb is the method's name.
type Hook func(ctx context.Context, verb, key string) error

// Before sets the hook, which may be nil.
func (b *Bucket) Before(hook Hook) { b.before.Store(&hook) }

// Open is a [bucket.Opener] that gives b for every address.
func (b *Bucket) Open(context.Context, string) (bucket.Bucket, error) { return b, nil }

func (b *Bucket) enter(ctx context.Context, verb, key string) error {
	if hook := b.before.Load(); hook != nil && *hook != nil {
		if err := (*hook)(ctx, verb, key); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// Put implements [bucket.Bucket].
func (b *Bucket) Put(ctx context.Context, key string, body io.ReadSeeker) error {
	data, err := io.ReadAll(body)
	if err == nil {
		err = b.enter(ctx, "Put", key)
	}
	if err == nil {
		b.objects.Store(key, data)
	}
	return err
}

// Get implements [bucket.Bucket].
func (b *Bucket) Get(ctx context.Context, key string, offset int64) (io.ReadCloser, error) {
	if err := b.enter(ctx, "Get", key); err != nil {
		return nil, err
	}
	data, found := b.objects.Load(key)
	if !found {
		return nil, fmt.Errorf("%s: %w", key, fs.ErrNotExist)
	}
	return io.NopCloser(bytes.NewReader(data.([]byte)[offset:])), nil
}

// List implements [bucket.Bucket].
func (b *Bucket) List(ctx context.Context, prefix string) iter.Seq2[bucket.Object, error] {
	return func(yield func(bucket.Object, error) bool) {
		if err := b.enter(ctx, "List", prefix); err != nil {
			yield(bucket.Object{}, err)
			return
		}
		var found []bucket.Object
		for key, data := range b.objects.Range {
			if strings.HasPrefix(key.(string), prefix) {
				found = append(found, bucket.Object{Key: key.(string), Size: int64(len(data.([]byte)))})
			}
		}
		slices.SortFunc(found, func(a, b bucket.Object) int { return strings.Compare(a.Key, b.Key) })
		for _, object := range found {
			if !yield(object, nil) {
				return
			}
		}
	}
}

// Delete implements [bucket.Bucket].
func (b *Bucket) Delete(ctx context.Context, keys ...string) error {
	for _, key := range keys {
		if err := b.enter(ctx, "Delete", key); err != nil {
			return err
		}
		b.objects.Delete(key)
	}
	return nil
}
