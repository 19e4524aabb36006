// Package bucket reads and writes objects under an s3:// address. The credentials, the region
// and the endpoint come from where the AWS SDK looks for them.
package bucket

import (
	"context"
	"errors"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"
)

const scheme = "s3://"

// Bucket is the objects under one address. Keys are relative to it. No call waits for ever.
type Bucket interface {
	// Put stores all of body or nothing.
	Put(ctx context.Context, key string, body io.ReadSeeker) error
	// Get reads from an offset on. A missing object gives [fs.ErrNotExist].
	Get(ctx context.Context, key string, offset int64) (io.ReadCloser, error)
	// List yields the objects whose keys have a prefix, in order.
	List(ctx context.Context, prefix string) iter.Seq2[Object, error]
	// Delete passes over missing objects.
	Delete(ctx context.Context, keys ...string) error
}

// Object is an entry of a listing.
type Object struct {
	Key  string
	Size int64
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

// Keys collects a listing.
func Keys(ctx context.Context, b Bucket, prefix string) (keys []string, _ error) {
	for object, err := range b.List(ctx, prefix) {
		if err != nil {
			return nil, err
		}
		keys = append(keys, object.Key)
	}
	return keys, nil
}
