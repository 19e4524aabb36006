package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/logging"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const (
	// patience is how long a request may take with its retries, or a download may be silent.
	patience = 30 * time.Second
	// slowestUpload, in bytes a second, gives a Put more time by its size.
	slowestUpload = 256 << 10
)

var errSilent = errors.New("the store has fallen silent")

type s3Bucket struct {
	client       *s3.Client
	name, prefix string
	hasVersions  atomic.Bool // as a reply has shown
}

// MayPass reports whether an error is that of a store which is down or busy, and not of wrong settings or rights.
func MayPass(err error) bool {
	call, ok := errors.AsType[*smithy.OperationError](err)
	if !ok {
		return false
	} else if _, ofCredentials := errors.AsType[*smithy.OperationError](call.Err); ofCredentials {
		return false
	}
	if _, unsent := errors.AsType[*smithyhttp.RequestSendError](err); unsent || errors.Is(err, context.DeadlineExceeded) {
		return true
	}
	switch status := statusOf(err); status {
	case http.StatusOK, http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests: // A reply can break off.
		return true
	default:
		return status >= http.StatusInternalServerError && status != http.StatusNotImplemented
	}
}

// Open makes no request.
func Open(ctx context.Context, address string) (Bucket, error) {
	address, err := Clean(address)
	if err != nil {
		return nil, err
	}
	cfg, err := config.LoadDefaultConfig(ctx, config.WithDefaultRegion("us-east-1"), config.WithLogger(logging.Nop{}))
	if err != nil {
		return nil, err
	}
	b := &s3Bucket{client: s3.NewFromConfig(cfg, forAnyStore)}
	b.name, b.prefix, _ = strings.Cut(address[len(scheme):]+"/", "/")
	return b, nil
}

func (b *s3Bucket) Put(ctx context.Context, key string, body io.ReadSeeker) error {
	return b.put(ctx, key, body, nil)
}

func (b *s3Bucket) Create(ctx context.Context, key string, body io.ReadSeeker) error {
	err := b.put(ctx, key, body, new("*"))
	if statusOf(err) == http.StatusPreconditionFailed {
		return fmt.Errorf("%s: %w", key, fs.ErrExist)
	}
	return err
}

func (b *s3Bucket) put(ctx context.Context, key string, body io.ReadSeeker, ifNoneMatch *string) error {
	size, err := body.Seek(0, io.SeekEnd)
	if err == nil {
		_, err = body.Seek(0, io.SeekStart)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience+time.Duration(size/slowestUpload)*time.Second)
	defer cancel()
	// The store checks the body by a checksum. To sign it too would take a second pass of SHA-256.
	out, err := b.client.PutObject(ctx, &s3.PutObjectInput{Bucket: &b.name, Key: new(b.prefix + key), Body: body, IfNoneMatch: ifNoneMatch},
		s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware), withMD5)
	if err == nil {
		b.noteVersion(out.VersionId)
	}
	return err
}

func (b *s3Bucket) Get(ctx context.Context, key string, offset int64) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	silence := time.AfterFunc(patience, func() { cancel(errSilent) })
	defer silence.Stop()
	in := &s3.GetObjectInput{Bucket: &b.name, Key: new(b.prefix + key)}
	if offset > 0 {
		in.Range = new(fmt.Sprintf("bytes=%d-", offset))
	}
	out, err := b.client.GetObject(ctx, in)
	if err == nil && offset > 0 && out.ContentRange == nil {
		err = errors.Join(errors.New("the store has ignored the range that was asked for"), out.Body.Close())
	} else if err == nil {
		b.noteVersion(out.VersionId)
		return &download{out.Body, silence, cancel}, nil
	}
	defer cancel(nil)
	if _, missing := errors.AsType[*types.NoSuchKey](err); missing {
		return nil, fmt.Errorf("%s: %w", key, fs.ErrNotExist)
	}
	return nil, cmp.Or(context.Cause(ctx), err)
}

// download counts only the time for which its reader waits.
type download struct {
	body    io.ReadCloser
	silence *time.Timer
	cancel  func(error)
}

func (d *download) Read(p []byte) (int, error) {
	d.silence.Reset(patience)
	defer d.silence.Stop()
	return d.body.Read(p)
}

func (d *download) Close() error {
	defer d.cancel(nil)
	return d.body.Close()
}

func (b *s3Bucket) List(ctx context.Context, prefix string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: new(b.prefix + prefix)}); pages.HasMorePages(); {
			ctx, cancel := context.WithTimeout(ctx, patience)
			page, err := pages.NextPage(ctx)
			if cancel(); err != nil {
				yield(Object{}, err)
				return
			} else if page.IsTruncated == nil || *page.IsTruncated && !pages.HasMorePages() {
				yield(Object{}, errors.New("the store's listing is cut short"))
				return
			}
			for _, o := range page.Contents {
				key := strings.TrimPrefix(aws.ToString(o.Key), b.prefix)
				if isFolder := key == "" || strings.HasSuffix(key, "/"); !isFolder && !yield(Object{key, aws.ToInt64(o.Size), aws.ToTime(o.LastModified)}, nil) {
					return
				}
			}
		}
	}
}
