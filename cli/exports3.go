package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/larkfeed/atmirror/internal/bucket"
)

// claimPrefix begins the name of the empty object by which an export holds its folder until it ends.
const claimPrefix = "unfinished-"

// claimFolder succeeds for at most one export: each writes its claim, and then must find nothing else.
func claimFolder(ctx context.Context, b bucket.Bucket, address, claim string) error {
	notEmpty := usageError{fmt.Errorf("%s is not empty, or another export has begun there; name a new folder", address)}
	for _, err := range b.List(ctx, "") {
		return cmp.Or(err, error(notEmpty))
	}
	err := b.Put(ctx, claim, strings.NewReader(""))
	if err == nil {
		var keys []string
		if keys, err = bucket.KeysWith(ctx, b, "", claim); len(keys) == 1 {
			return nil
		}
	}
	return errors.Join(cmp.Or(err, error(notEmpty)), b.Delete(context.WithoutCancel(ctx), claim))
}

// bucketTarget uploads each file once it is finished, and the manifest last. So the temporary directory holds only the open ones.
func bucketTarget(ctx context.Context, open bucket.Opener, address, suffix string) (*exportTarget, error) {
	b, err := open(ctx, address)
	if err != nil {
		return nil, usageError{err}
	}
	dir, err := os.MkdirTemp("", "atmirror-export-")
	if err != nil {
		return nil, err
	}
	claim := claimPrefix + suffix
	if err := claimFolder(ctx, b, address, claim); err != nil {
		return nil, errors.Join(err, os.Remove(dir))
	}
	var sent sync.Map // of keys
	whole := false
	upload := func(path string) error {
		key, _ := filepath.Rel(dir, path) // It lies in dir.
		key = filepath.ToSlash(key)
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		sent.Store(key, nil)
		return errors.Join(b.Put(ctx, key, f), f.Close(), os.Remove(path))
	}
	return &exportTarget{
		name: address, dir: dir, finished: upload,
		publish: func() error {
			whole = true
			defer sent.Clear() // A manifest whose upload has failed may still arrive, so its files stay.
			return upload(filepath.Join(dir, manifestName))
		},
		tidy: func() error {
			var keys []string
			for key := range sent.Range {
				keys = append(keys, key.(string))
			}
			ctx := context.WithoutCancel(ctx)
			if err := b.Delete(ctx, keys...); err != nil {
				return fmt.Errorf("a part of the export may be left in %s: %w", address, err)
			} else if err := b.Delete(ctx, claim); err != nil && !whole { // An export needs no right to delete.
				return fmt.Errorf("the empty object %s is left in %s: %w", claim, address, err)
			}
			return nil
		},
	}, nil
}
