package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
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
	kept := refusals{}
	return cmp.Or(b.delete(ctx, objects, kept), kept.first())
}

// Destroy takes the marks last. Object Lock keeps a version but never its mark, without which the object would be back.
func (b *s3Bucket) Destroy(ctx context.Context, versions ...Version) error {
	kept := refusals{}
	for _, marks := range []bool{false, true} {
		var objects []types.ObjectIdentifier
		for _, v := range versions {
			if key := b.prefix + v.Key; v.IsMark == marks && kept[key] == nil {
				objects = append(objects, types.ObjectIdentifier{Key: &key, VersionId: &v.ID})
			}
		}
		if err := b.delete(ctx, objects, kept); err != nil {
			return err
		}
	}
	return kept.first()
}

// refusals has why the store has kept something, by its whole key.
type refusals map[string]error

func (r refusals) first() error {
	if len(r) == 0 {
		return nil
	}
	key := slices.Min(slices.Collect(maps.Keys(r)))
	return fmt.Errorf("deleting %s: %w", key, r[key])
}

// delete goes on past the objects that the store keeps.
func (b *s3Bucket) delete(ctx context.Context, objects []types.ObjectIdentifier, kept refusals) error {
	for chunk := range slices.Chunk(objects, maxDeleted) {
		err := b.deleteTogether(ctx, chunk, kept)
		if isUnknownRequest(err) || statusOf(err) == http.StatusBadRequest {
			err = b.deleteEach(ctx, chunk)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *s3Bucket) deleteTogether(ctx context.Context, objects []types.ObjectIdentifier, kept refusals) error {
	ctx, cancel := context.WithTimeout(ctx, 4*patience)
	defer cancel()
	out, err := b.client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &b.name, Delete: &types.Delete{Objects: objects, Quiet: new(true)}}, withMD5)
	if err != nil {
		return err
	}
	for _, e := range out.Errors {
		if code := aws.ToString(e.Code); code != "NoSuchKey" && code != "NoSuchVersion" {
			kept[aws.ToString(e.Key)] = errors.New(aws.ToString(e.Message))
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
		var held []Version // the marks of a key that may have more versions on the next page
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
			var old []Version
			version := func(key, id *string, isMark bool) Version {
				return Version{strings.TrimPrefix(aws.ToString(key), b.prefix), aws.ToString(id), isMark}
			}
			for _, v := range page.Versions {
				if v.IsLatest != nil && !*v.IsLatest {
					old = append(old, version(v.Key, v.VersionId, false))
				}
			}
			old, held = append(old, held...), nil
			for _, mark := range page.DeleteMarkers {
				old = append(old, version(mark.Key, mark.VersionId, true))
			}
			for _, v := range old {
				if v.IsMark && pages.HasMorePages() && b.prefix+v.Key == aws.ToString(page.NextKeyMarker) {
					held = append(held, v)
				} else if v.ID != "" && !yield(v, nil) {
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
