package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/larkfeed/atmirror/internal/bucket"
)

// listedWithin is how long a sweep waits for the store to list a backup that it has confirmed.
const listedWithin = 30 * time.Second

// Sweep deletes the backups that began before a time, if they are older than one that is known to be finished.
// Then it deletes the parts that no backup needs, of those up to an ID. Later ones may be of a backup that is under way.
//
// A backup counts as gone only if it is not listed, and also not found by its name. While one is in doubt, all parts that it may need stay.
func (a *Archive) Sweep(ctx context.Context, finished ID, before time.Time, upTo ID) error {
	listed, err := a.idsWith(ctx, finished)
	if err != nil {
		return err
	}
	unneeded, err := a.partDirs(ctx)
	if err != nil {
		return err
	}
	// Every backup has parts under its own ID, so those name the ones that the listing has left out.
	ids := slices.AppendSeq(slices.Clone(listed), maps.Values(unneeded))
	slices.Sort(ids)
	var expired []string
	var doubt error
	for _, id := range slices.Compact(ids) {
		m, err := a.Manifest(ctx, id)
		began := id.time()
		if err == nil {
			began = m.Began
		}
		switch missing := errors.Is(err, fs.ErrNotExist); {
		case err != nil && (id == finished || !missing && !errors.Is(err, ErrDamaged)):
			return err
		case missing && !slices.Contains(listed, id):
		case id < finished && began.Before(before):
			expired = append(expired, id.key())
		case err != nil:
			maps.DeleteFunc(unneeded, func(_ string, of ID) bool { return of <= id })
			if !missing { // A listing may still show one that was just deleted.
				doubt = fmt.Errorf("%w; older parts stay until it expires, or you delete it", err)
			}
		default:
			for _, p := range slices.Concat(m.Shards...) {
				delete(unneeded, p.Dir)
			}
		}
	}
	if err := a.Delete(ctx, expired...); err != nil {
		return err
	}
	for _, dir := range slices.Sorted(maps.Keys(unneeded)) {
		if unneeded[dir] > upTo {
			continue
		} else if err := a.deletePart(ctx, dir); err != nil {
			return err
		}
	}
	return doubt
}

// idsWith returns a listing of the backups that is new enough to have one, if that is not "".
func (a *Archive) idsWith(ctx context.Context, id ID) ([]ID, error) {
	return backoff.Retry(ctx, func() ([]ID, error) {
		ids, err := a.IDs(ctx)
		if err == nil && id != "" && !slices.Contains(ids, id) {
			return nil, fmt.Errorf("the store does not list %s", id.key())
		}
		return ids, backoff.Permanent(err)
	}, backoff.WithMaxElapsedTime(listedWithin))
}

// partDirs lists the parts, each with the backup for which it was written.
func (a *Archive) partDirs(ctx context.Context) (map[string]ID, error) {
	dirs := map[string]ID{}
	for object, err := range a.List(ctx, shardsDir) {
		if err != nil {
			return nil, err
		} else if dir := path.Dir(object.Key); !idOfDir(dir).time().IsZero() {
			dirs[dir] = idOfDir(dir)
		}
	}
	return dirs, nil
}

func (a *Archive) deletePart(ctx context.Context, dir string) error {
	keys, err := bucket.Keys(ctx, a, dir+"/")
	if err != nil {
		return err
	}
	return a.Delete(ctx, keys...)
}
