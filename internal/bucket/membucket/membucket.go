// Package membucket is a bucket in memory, for tests.
package membucket

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/bucket"
)

// Bucket is empty when it is zero. It lists out of order, and keeps a version of each deleted object.
type Bucket struct {
	// ListLag is how long a new object is left out of listings.
	ListLag time.Duration

	created sync.Map // key -> time.Time
	deleted sync.Map // of keys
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
		b.created.LoadOrStore(key, time.Now())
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
			if at, _ := b.created.Load(key); strings.HasPrefix(key.(string), prefix) && time.Since(at.(time.Time)).Abs() >= b.ListLag {
				found = append(found, bucket.Object{Key: key.(string), Size: int64(len(data.([]byte))), Uploaded: at.(time.Time)})
			}
		}
		slices.SortFunc(found, func(a, b bucket.Object) int {
			return cmp.Compare(crc32.ChecksumIEEE([]byte(a.Key)), crc32.ChecksumIEEE([]byte(b.Key)))
		})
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
		if _, found := b.objects.LoadAndDelete(key); found {
			b.deleted.Store(key, nil)
		}
	}
	return nil
}

// OldVersions implements [bucket.Bucket].
func (b *Bucket) OldVersions(ctx context.Context, prefix string) iter.Seq2[bucket.Version, error] {
	return func(yield func(bucket.Version, error) bool) {
		if err := b.enter(ctx, "OldVersions", prefix); err != nil {
			yield(bucket.Version{}, err)
			return
		}
		for key := range b.deleted.Range {
			if strings.HasPrefix(key.(string), prefix) && !yield(bucket.Version{Key: key.(string), ID: "1"}, nil) {
				return
			}
		}
	}
}

// Destroy implements [bucket.Bucket].
func (b *Bucket) Destroy(ctx context.Context, versions ...bucket.Version) error {
	for _, v := range versions {
		if err := b.enter(ctx, "Destroy", v.Key); err != nil {
			return err
		}
		b.deleted.Delete(v.Key)
	}
	return nil
}
