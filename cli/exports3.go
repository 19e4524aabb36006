package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/larkfeed/atmirror/internal/bucket"
)

// bucketTarget uploads each file once it is finished, and the manifest last. So the temporary directory holds only the open ones.
func bucketTarget(ctx context.Context, address string) (*exportTarget, error) {
	b, err := bucket.Open(ctx, address)
	if err != nil {
		return nil, usageError{err}
	}
	for _, err := range b.List(ctx, "") {
		if err == nil {
			err = usageError{fmt.Errorf("%s is not empty; name a new folder", address)}
		}
		return nil, err
	}
	dir, err := os.MkdirTemp("", "atmirror-export-")
	var sent sync.Map // of keys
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
		publish: func() (err error) {
			if err = upload(filepath.Join(dir, manifestName)); err == nil {
				sent.Clear()
			}
			return err
		},
		tidy: func() error {
			var keys []string
			for key := range sent.Range {
				keys = append(keys, key.(string))
			}
			if err := b.Delete(context.WithoutCancel(ctx), keys...); err != nil {
				return fmt.Errorf("a part of the export may be left in %s: %w", address, err)
			}
			return nil
		},
	}, err
}
