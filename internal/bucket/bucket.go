// Package bucket reads and writes objects under an s3:// address. The credentials, the region
// and the endpoint come from where the AWS SDK looks for them.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"
)

const scheme = "s3://"

// Bucket is the objects under one address. Keys are relative to it. No call waits for ever.
//
// All that a store must do is give an object back by its key, once it has confirmed it.
// A listing may be late, a call that has failed may still take effect, and no write is conditional.
type Bucket interface {
	// Put stores all of body or nothing.
	Put(ctx context.Context, key string, body io.ReadSeeker) error
	// Get reads from an offset on. A missing object gives [fs.ErrNotExist].
	Get(ctx context.Context, key string, offset int64) (io.ReadCloser, error)
	// List yields the objects whose keys have a prefix, in any order.
	List(ctx context.Context, prefix string) iter.Seq2[Object, error]
	// Delete passes over missing objects.
	Delete(ctx context.Context, keys ...string) error
	// OldVersions yields what the store still keeps of deleted and replaced objects with a prefix. A key's marks follow its contents.
	OldVersions(ctx context.Context, prefix string) iter.Seq2[Version, error]
	// Destroy deletes such versions for good. While the store keeps a content, the marks that hide it stay too.
	Destroy(ctx context.Context, versions ...Version) error
}

// Version is an object's former content, or the mark of its deletion.
type Version struct {
	Key, ID string
	IsMark  bool
}

// Creator is a bucket that asks its store for a conditional write. Some stores ignore the condition.
type Creator interface {
	Bucket
	// Create is Put, but gives [fs.ErrExist] if the object is there.
	Create(ctx context.Context, key string, body io.ReadSeeker) error
}

// Object is an entry of a listing.
type Object struct {
	Key  string
	Size int64
	// Uploaded is by the store's clock, or zero if it does not say.
	Uploaded time.Time
}

// Opener returns the bucket at an address that [Clean] has returned. [Open] is the real one.
type Opener func(ctx context.Context, address string) (Bucket, error)

// IsAddress tells an address from a file's name.
func IsAddress(text string) bool { return strings.HasPrefix(strings.ToLower(text), scheme) }

var addressPattern = regexp.MustCompile(`^s3://[\w.-]{3,255}(/[^\x00-\x1f?#]{1,512})?$`)

// Clean returns an address without a final slash. Its error leaves the address out, which may hold a password.
func Clean(address string) (string, error) {
	address = strings.TrimSuffix(address, "/")
	if !addressPattern.MatchString(address) || slices.ContainsFunc(strings.Split(address[len(scheme):], "/"), func(s string) bool { return strings.Trim(s, ".") == "" }) {
		return "", errors.New("an address in a bucket is like s3://bucket/folder; the credentials and the endpoint go in the variables AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_ENDPOINT_URL")
	}
	return address, nil
}

// Keys collects a listing, and sorts it.
func Keys(ctx context.Context, b Bucket, prefix string) (keys []string, _ error) {
	for object, err := range b.List(ctx, prefix) {
		if err != nil {
			return nil, err
		}
		keys = append(keys, object.Key)
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}

// listedWithin is how long a store may take to list an object that it has confirmed.
const listedWithin = 30 * time.Second

// KeysWith is [Keys], from a listing that is new enough to have a key.
func KeysWith(ctx context.Context, b Bucket, prefix, key string) ([]string, error) {
	return backoff.Retry(ctx, func() ([]string, error) {
		keys, err := Keys(ctx, b, prefix)
		if err == nil && !slices.Contains(keys, key) {
			return nil, fmt.Errorf("the store does not list %s", key)
		}
		return keys, backoff.Permanent(err)
	}, backoff.WithMaxElapsedTime(listedWithin))
}
