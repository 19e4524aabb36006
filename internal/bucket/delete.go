package bucket

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"
)

const (
	maxDeleted = 1000 // in one request
	// deletedAtOnce is for stores that take only one object in a request.
	deletedAtOnce = 16
)

func (b *s3Bucket) Delete(ctx context.Context, keys ...string) error {
	objects := make([]types.ObjectIdentifier, len(keys))
	for i, key := range keys {
		objects[i].Key = new(b.prefix + key)
	}
	return b.delete(ctx, objects)
}

func (b *s3Bucket) Destroy(ctx context.Context, versions ...Version) error {
	objects := make([]types.ObjectIdentifier, len(versions))
	for i, v := range versions {
		objects[i] = types.ObjectIdentifier{Key: new(b.prefix + v.Key), VersionId: &v.ID}
	}
	return b.delete(ctx, objects)
}

func (b *s3Bucket) delete(ctx context.Context, objects []types.ObjectIdentifier) error {
	for chunk := range slices.Chunk(objects, maxDeleted) {
		err := b.deleteTogether(ctx, chunk)
		if isUnknownRequest(err) || statusOf(err) == http.StatusBadRequest {
			err = b.deleteEach(ctx, chunk)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *s3Bucket) deleteTogether(ctx context.Context, objects []types.ObjectIdentifier) error {
	ctx, cancel := context.WithTimeout(ctx, 4*patience)
	defer cancel()
	out, err := b.client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &b.name, Delete: &types.Delete{Objects: objects, Quiet: new(true)}}, withMD5)
	if err != nil {
		return err
	}
	for _, e := range out.Errors {
		if code := aws.ToString(e.Code); code != "NoSuchKey" && code != "NoSuchVersion" {
			return fmt.Errorf("deleting %s: %s", aws.ToString(e.Key), aws.ToString(e.Message))
		}
	}
	return nil
}

func (b *s3Bucket) deleteEach(ctx context.Context, objects []types.ObjectIdentifier) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(deletedAtOnce)
	for _, o := range objects {
		g.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			if _, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: o.Key, VersionId: o.VersionId}); statusOf(err) != http.StatusNotFound {
				return err
			}
			return nil
		})
	}
	return g.Wait()
}

func (b *s3Bucket) OldVersions(ctx context.Context, prefix string) iter.Seq2[Version, error] {
	return func(yield func(Version, error) bool) {
		for pages := s3.NewListObjectVersionsPaginator(b.client, &s3.ListObjectVersionsInput{Bucket: &b.name, Prefix: new(b.prefix + prefix)}); pages.HasMorePages(); {
			ctx, cancel := context.WithTimeout(ctx, patience)
			page, err := pages.NextPage(ctx)
			if cancel(); err != nil {
				// Without versions, nobody needs the right to list them.
				if refused := statusOf(err)/100 == 4; !isUnknownRequest(err) && (!refused || b.hasVersions.Load()) {
					yield(Version{}, err)
				}
				return
			}
			if aws.ToBool(page.IsTruncated) && aws.ToString(page.NextKeyMarker) == "" {
				return // The store has taken it for a plain listing.
			}
			old := slices.DeleteFunc(page.Versions, func(v types.ObjectVersion) bool { return v.IsLatest == nil || *v.IsLatest })
			for _, marker := range page.DeleteMarkers {
				old = append(old, types.ObjectVersion{Key: marker.Key, VersionId: marker.VersionId})
			}
			for _, v := range old {
				if id := aws.ToString(v.VersionId); id != "" && !yield(Version{strings.TrimPrefix(aws.ToString(v.Key), b.prefix), id}, nil) {
					return
				}
			}
		}
	}
}

func (b *s3Bucket) noteVersion(id *string) {
	if aws.ToString(id) != "" {
		b.hasVersions.Store(true)
	}
}

// statusOf returns 0 unless the store has answered with an error.
func statusOf(err error) int {
	if reply, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		return reply.HTTPStatusCode()
	}
	return 0
}

func isUnknownRequest(err error) bool {
	refusal, ok := errors.AsType[smithy.APIError](err)
	return ok && refusal.ErrorCode() == "NotImplemented" || statusOf(err) == http.StatusNotImplemented || statusOf(err) == http.StatusMethodNotAllowed
}
