package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/bucket"
)

// AbandonedAfter is how long a backup or a salvage may take, before its parts count as left over.
const AbandonedAfter = 48 * time.Hour

// Sweep deletes the backups that began before a time, if they are older than one that is known to be finished.
// Then it deletes the parts that no backup needs, of those up to an ID. Later ones, and a salvage's, may still be under way.
//
// A backup counts as gone only if it is not listed, and also not found by its name. While one is in doubt, all parts that it may need stay.
func (a *Archive) Sweep(ctx context.Context, finished ID, before time.Time, upTo ID) error {
	listed, err := a.IDsWith(ctx, finished)
	if err != nil {
		return err
	}
	unneeded, err := a.partDirs(ctx)
	if err != nil {
		return err
	}
	isOld, err := a.olderThan(ctx, before, finished)
	if err != nil {
		return err
	}
	// Every backup has parts under its own ID, and names the one before it. That finds those which a listing has left out.
	ids := slices.AppendSeq(slices.Clone(listed), maps.Values(unneeded))
	slices.Sort(ids)
	var expired []string
	var doubt error
	var doubted, unlinked ID
	needed, wasNeeded := map[string]bool{}, map[string]bool{}
	ids = slices.Compact(ids)
	for i := 0; i < len(ids); i++ {
		id := ids[i]
		m, err := a.Manifest(ctx, id)
		began := id.Time()
		if err == nil {
			if began = m.Began; m.Previous != "" && !slices.Contains(ids, m.Previous) {
				ids = append(ids, m.Previous)
			}
		}
		switch missing := errors.Is(err, fs.ErrNotExist); {
		case err != nil && (id == finished || !missing && !errors.Is(err, ErrDamaged)):
			return err
		case missing && !slices.Contains(listed, id):
		case id < finished && began.Before(before) && isOld(id):
			if expired = append(expired, id.key()); err == nil {
				for _, p := range slices.Concat(m.Shards...) {
					wasNeeded[p.Dir] = true
				}
			}
		case missing: // A listing may still show one that was just deleted.
			doubted = max(doubted, id)
		case err != nil:
			doubt = fmt.Errorf("%w; the parts that it may need stay until it expires, or you delete it", err)
			if !a.addOwnChains(ctx, id, unneeded, needed) {
				doubted = max(doubted, id)
			}
		default:
			if m.Previous == "" { // Up to format 5 none named it, so an earlier one may be left out of the listings.
				unlinked = max(unlinked, id)
			}
			for _, p := range slices.Concat(m.Shards...) {
				needed[p.Dir] = true
			}
		}
	}
	if err := a.Delete(ctx, expired...); err != nil {
		return err
	}
	isUnneeded := func(dir string) bool {
		return !needed[dir] && idOfDir(dir) > doubted && idOfDir(dir) >= unlinked && idOfDir(dir) <= upTo
	}
	maps.DeleteFunc(unneeded, func(dir string, of ID) bool {
		return !isUnneeded(dir) || strings.HasSuffix(dir, salvageSuffix) && !wasNeeded[dir] && upTo.Time().Sub(of.Time()) < AbandonedAfter
	})
	for _, dir := range slices.Sorted(maps.Keys(unneeded)) {
		if err := a.deletePart(ctx, dir); err != nil {
			return err
		}
	}
	if err := a.destroyOldVersions(ctx, isUnneeded); err != nil {
		return fmt.Errorf("the bucket keeps versions of deleted objects, so the nodes must be allowed to list and delete versions: %w", err)
	}
	return errors.Join(doubt, a.forgetReservations(ctx, finished.Time().Add(-AbandonedAfter)))
}

// olderThan returns what tells whether a backup is from before a time by the store's clock too, since its writer's may have been slow.
// That clock only measures how long before another backup it was uploaded, so it need not be right itself.
func (a *Archive) olderThan(ctx context.Context, before time.Time, other ID) (func(ID) bool, error) {
	if before.IsZero() {
		return func(ID) bool { return false }, nil
	}
	m, err := a.Manifest(ctx, other)
	if err != nil {
		return nil, err
	}
	uploaded := map[string]time.Time{}
	for object, err := range a.List(ctx, backupsDir) {
		if err != nil {
			return nil, err
		}
		uploaded[object.Key] = object.Uploaded
	}
	return func(id ID) bool {
		at, listed := uploaded[id.key()]
		otherAt, otherListed := uploaded[other.key()]
		return listed && otherListed && (at.IsZero() || m.Began.Add(at.Sub(otherAt)).Before(before))
	}, nil
}

// addOwnChains notes what a backup needs by its parts' descriptions. It reports whether every shard has one.
func (a *Archive) addOwnChains(ctx context.Context, id ID, dirs map[string]ID, needed map[string]bool) bool {
	described := map[string]bool{}
	for dir, of := range dirs {
		var chain Chain
		if of == id {
			if err := a.getJSON(ctx, dir+doneName, &chain); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return false
			}
		}
		described[path.Dir(dir)] = described[path.Dir(dir)] || chain != nil
		for _, p := range chain {
			needed[p.Dir] = true
		}
	}
	return !slices.Contains(slices.Collect(maps.Values(described)), false)
}

// destroyedAtOnce bounds the versions that are held in memory.
const destroyedAtOnce = 100_000

// destroyOldVersions deletes for good the former heartbeats, and what has been deleted of some parts.
func (a *Archive) destroyOldVersions(ctx context.Context, isUnneeded func(dir string) bool) error {
	var old []bucket.Version
	for _, prefix := range []string{shardsDir, heartbeatKey} {
		for v, err := range a.OldVersions(ctx, prefix) {
			if err == nil && len(old) == destroyedAtOnce {
				old, err = nil, a.Destroy(ctx, old...)
			}
			if dir := path.Dir(v.Key); err != nil {
				return err
			} else if v.Key == heartbeatKey || !idOfDir(dir).Time().IsZero() && isUnneeded(dir) {
				old = append(old, v)
			}
		}
	}
	return a.Destroy(ctx, old...)
}

// partDirs lists the parts, each with the backup for which it was written.
func (a *Archive) partDirs(ctx context.Context) (map[string]ID, error) {
	dirs := map[string]ID{}
	for object, err := range a.List(ctx, shardsDir) {
		if err != nil {
			return nil, err
		} else if dir := path.Dir(object.Key); !idOfDir(dir).Time().IsZero() {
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
