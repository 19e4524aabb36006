package archive

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"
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
	var dirs []string
	for object, err := range a.List(ctx, shardDir(shard)) {
		if err != nil {
			return "", err
		} else if dir := path.Dir(object.Key); len(dirs) == 0 || dir != dirs[len(dirs)-1] {
			dirs = append(dirs, dir)
		}
	}
	done, clean := make([]bool, len(dirs)), make([]bool, len(dirs))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(describedAtOnce)
	for i, dir := range dirs {
		reads.Go(func() (err error) {
			var chain Chain
			if err = a.getJSON(ctx, dir+doneName, &chain); errors.Is(err, fs.ErrNotExist) {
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
	// An unfinished part knows no fewer erasures than those of earlier backups.
	firstClean := slices.Index(clean, true)
	for i, dir := range slices.Backward(dirs) {
		if !clean[i] && (done[i] || firstClean < 0 || idOfDir(dir) <= idOfDir(dirs[firstClean])) {
			return idOfDir(dir), nil
		}
	}
	return "", nil
}
