package lake

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/larkfeed/atmirror/internal/bucket"
)

// store is a folder or a bucket. A name is a directory, a slash and a base name. A file shows whole or not at all.
type store interface {
	// create returns the file to write, which finish stores.
	create(name string) (*os.File, error)
	finish(ctx context.Context, name string, file *os.File) error
	// claim stores a small file, or gives [fs.ErrExist].
	claim(ctx context.Context, name string, data []byte) error
	// mayReplace reports whether both of two claims that overlap may succeed, so that the later file stays.
	mayReplace() bool
	// read returns a small file, and needs no room.
	read(ctx context.Context, name string) ([]byte, error)
	open(ctx context.Context, name string) (*os.File, error)
	// list returns a directory's names in order. That of "" has the store's files, or at least its top level.
	list(ctx context.Context, dir string) ([]string, error)
	// remove leaves no copy, and passes over missing files.
	remove(ctx context.Context, names []string) error
}

func openStore(ctx context.Context, address string) (store, error) {
	if !bucket.IsAddress(address) {
		return folder(address), nil
	}
	b, err := bucket.Open(ctx, address)
	if err != nil {
		return nil, err
	}
	return inBucket{b.(bucket.Creator)}, nil
}

// mayPass tells a store that is down or full from one that was named wrongly, or refuses.
func mayPass(err error) bool {
	return isFull(err) || errors.Is(err, syscall.EIO) || bucket.MayPass(err)
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// partial ends the name of a file that is being written.
const partial = ".partial"

type folder string

func (d folder) path(name string) string { return filepath.Join(string(d), filepath.FromSlash(name)) }

func (d folder) create(name string) (*os.File, error) { return os.Create(d.path(name) + partial) }

func (d folder) finish(_ context.Context, name string, file *os.File) error {
	if err := os.Rename(file.Name(), d.path(name)); err != nil {
		return err
	}
	return d.sync(path.Dir(name))
}

func (d folder) sync(dirs ...string) (err error) {
	for _, name := range dirs {
		dir, failure := os.Open(d.path(name))
		if failure == nil {
			failure = errors.Join(dir.Sync(), dir.Close())
		}
		err = errors.Join(err, failure)
	}
	return err
}

func (d folder) claim(_ context.Context, name string, data []byte) error {
	if _, err := os.Stat(d.path(name)); err == nil {
		return fs.ErrExist // A start on a full disk gets this far.
	} else if _, err := os.Stat(d.path(path.Dir(name))); err != nil {
		if err := errors.Join(os.MkdirAll(d.path(path.Dir(name)), 0o777), d.sync(".", "..")); err != nil {
			return err
		}
	}
	file, err := d.create(name + "." + rand.Text())
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Link(file.Name(), d.path(name))
	}
	if err != nil {
		return err
	}
	return d.sync(path.Dir(name))
}

func (folder) mayReplace() bool { return false }

func (d folder) read(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(d.path(name))
}

func (d folder) open(_ context.Context, name string) (*os.File, error) { return os.Open(d.path(name)) }

func (d folder) list(_ context.Context, dir string) (names []string, _ error) {
	entries, err := os.ReadDir(d.path(dir))
	for _, entry := range entries {
		names = append(names, path.Join(dir, entry.Name()))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func (d folder) remove(_ context.Context, names []string) error {
	for _, name := range names {
		if err := os.Remove(d.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// inBucket passes files through TMPDIR. They have no names there, so a kill leaves no records behind.
type inBucket struct{ bucket bucket.Creator }

func (inBucket) create(string) (*os.File, error) {
	file, err := os.CreateTemp("", "atmirror-lake-")
	if err != nil {
		return nil, err
	} else if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (b inBucket) finish(ctx context.Context, name string, file *os.File) error {
	return b.bucket.Put(ctx, name, file)
}

func (b inBucket) claim(ctx context.Context, name string, data []byte) error {
	return b.bucket.Create(ctx, name, bytes.NewReader(data))
}

func (inBucket) mayReplace() bool { return true }

func (b inBucket) read(ctx context.Context, name string) ([]byte, error) {
	body, err := b.bucket.Get(ctx, name, 0)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func (b inBucket) open(ctx context.Context, name string) (*os.File, error) {
	body, err := b.bucket.Get(ctx, name, 0)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	file, err := b.create(name)
	if err != nil {
		return nil, err
	} else if _, err := io.Copy(file, body); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (b inBucket) list(ctx context.Context, dir string) ([]string, error) {
	if dir != "" {
		dir += "/"
	}
	return bucket.Keys(ctx, b.bucket, dir)
}

func (b inBucket) remove(ctx context.Context, names []string) error {
	if err := b.bucket.Delete(ctx, names...); err != nil {
		return err
	}
	var old []bucket.Version
	for version, err := range b.bucket.OldVersions(ctx, "") {
		if err != nil {
			return err
		} else if slices.Contains(allDirs, path.Dir(version.Key)) {
			old = append(old, version)
		}
	}
	return b.bucket.Destroy(ctx, old...)
}
