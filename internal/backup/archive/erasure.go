package archive

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/bucket"
)

// describedAtOnce is how many parts' descriptions are read together.
const describedAtOnce = 32

// Erasure is one by its number. A shard that has been wound back uses numbers again. History differs if it knows of that.
type Erasure struct {
	History string `json:"history"`
	Number  uint32 `json:"number"`
}

// ID is that of the backup which wrote the part.
func (p *Part) ID() ID { return idOfDir(p.Dir) }

// LastHolding returns the last backup that wrote an object of a shard which may hold the account of an erasure, or "".
// hasMark reports whether the shard has a part's mark. Of any other part, such as an old disk has missed, nothing is known.
func (a *Archive) LastHolding(ctx context.Context, shard int, e Erasure, hasMark func(string) (bool, error)) (ID, error) {
	begun, err := a.Begun(ctx)
	if err != nil {
		return "", err
	}
	dirs, err := bucket.Keys(ctx, a, shardDir(shard))
	if err != nil {
		return "", err
	}
	for i, key := range dirs {
		dirs[i] = path.Dir(key)
	}
	dirs = slices.Compact(dirs)
	done, clean := make([]bool, len(dirs)), make([]bool, len(dirs))
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(describedAtOnce)
	for i, dir := range dirs {
		reads.Go(func() (err error) {
			var chain Chain
			if err = a.getJSON(reading, dir+doneName, &chain); errors.Is(err, fs.ErrNotExist) {
				return nil
			} else if done[i] = true; err != nil || len(chain) == 0 {
				return err
			} else if p := chain.Last(); p.Erased.History == e.History && p.Erased.Number >= e.Number {
				clean[i], err = hasMark(p.Mark)
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return "", err
	}
	var last ID
	// A part without a description knows no fewer erasures than those of earlier backups.
	firstClean := slices.Index(clean, true)
	undescribed := func(id ID) {
		if firstClean < 0 || id <= idOfDir(dirs[firstClean]) {
			last = max(last, id)
		}
	}
	for i, dir := range dirs {
		if !done[i] {
			undescribed(idOfDir(dir))
		} else if !clean[i] {
			last = max(last, idOfDir(dir))
		}
	}
	if begun.Cluster != "" && firstClean < 0 { // Its first piece may be on the way.
		undescribed(begun.ID)
	}
	for v, err := range a.OldVersions(ctx, shardDir(shard)) {
		if err != nil {
			return "", err
		}
		undescribed(idOfDir(path.Dir(v.Key)))
	}
	return last, nil
}
