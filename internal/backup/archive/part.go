package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	shardsDir = "shards/"
	// doneName sorts before the pieces, and so is deleted first.
	doneName  = "/done" + jsonSuffix
	smallName = "/small"
	largeName = "/large"

	salvageSuffix = "-salvage"
)

// Part is one shard's dump, cut in two after its small rows. The next backup of changes reads only those.
type Part struct {
	Dir   string    `json:"dir"`
	Began time.Time `json:"began"`
	// Erased is the last of the shard's erasures that has left nothing in it.
	Erased Erasure `json:"erased"`
	// Mark went through the shard's log after the part's snapshot. A shard that lacks it has not come from that state.
	Mark string `json:"mark,omitempty"`
	// Checked is when all of the chain before it was read.
	Checked time.Time `json:"checked,omitzero"`
	// Short is set if the shard lacks repos that it had, with the operator's knowledge.
	Short bool `json:"short,omitempty"`
	// Applied is the last Raft entry in it.
	Applied    uint64 `json:"applied"`
	DataFormat int    `json:"dataFormat"`
	Small      Stream `json:"small"`
	Large      Stream `json:"large"`
}

// Bytes is its size.
func (p *Part) Bytes() int64 { return p.Small.Bytes + p.Large.Bytes }

// Chain is a whole part, and then those with the changes since.
type Chain []Part

// Last returns the newest.
func (c Chain) Last() *Part { return &c[len(c)-1] }

func shardDir(shard int) string { return fmt.Sprintf("%s%04d/", shardsDir, shard) }

// NewDir returns a place for one try at a shard's part of a backup. Two nodes never write to the same.
func NewDir(shard int, id ID) string { return shardDir(shard) + string(id) + "." + rand.Text()[:8] }

// NewSalvageDir is NewDir for a salvage, which backups may overtake.
func NewSalvageDir(shard int, id ID) string { return NewDir(shard, id) + salvageSuffix }

func idOfDir(dir string) ID { return ID(strings.TrimSuffix(path.Base(dir), path.Ext(dir))) }

// WritePart stores what write writes, and fills in the streams of the chain's last part. write calls cut after the small rows.
func (a *Archive) WritePart(ctx context.Context, chain Chain, write func(w io.Writer, cut func() error) error) (err error) {
	p := chain.Last()
	out := &struct{ *streamWriter }{a.newStreamWriter(ctx, p.Dir+smallName)}
	open := &p.Small
	err = write(out, func() (err error) {
		p.Small, err = out.close(nil)
		out.streamWriter, open = a.newStreamWriter(ctx, p.Dir+largeName), &p.Large
		return err
	})
	if *open, err = out.close(err); err == nil {
		return a.putJSON(ctx, p.Dir+doneName, chain)
	}
	_ = a.deletePart(ctx, p.Dir) // Otherwise a later sweep does.
	return err
}

// PartReader reads a part's dump.
type PartReader struct {
	io.Reader
	small, large *streamReader
}

// ReadPart makes no request before it must. Close the reader.
func (a *Archive) ReadPart(ctx context.Context, p Part) *PartReader {
	r := &PartReader{small: a.newStreamReader(ctx, p.Dir+smallName, p.Small), large: a.newStreamReader(ctx, p.Dir+largeName, p.Large)}
	r.Reader = io.MultiReader(r.small, r.large)
	return r
}

// CheckSmall reads the rest of the small rows, and checks their sum.
func (r *PartReader) CheckSmall() error {
	_, err := io.Copy(io.Discard, r.small)
	return err
}

// Check reads all the rest, and checks both sums.
func (r *PartReader) Check() error {
	_, err := io.Copy(io.Discard, r.Reader)
	return err
}

// Close ends its download.
func (r *PartReader) Close() {
	r.small.close()
	r.large.close()
}

// Stored is the bytes in the pieces of each of one shard's parts, by directory. Those that are not done are left out.
type Stored map[string]int64

// Stored lists a shard's objects.
func (a *Archive) Stored(ctx context.Context, shard int) (Stored, error) {
	stored, done := Stored{}, map[string]bool{}
	for object, err := range a.List(ctx, shardDir(shard)) {
		if dir := path.Dir(object.Key); err != nil {
			return nil, err
		} else if object.Key == dir+doneName {
			done[dir] = true
		} else {
			stored[dir] += object.Size
		}
	}
	maps.DeleteFunc(stored, func(dir string, _ int64) bool { return !done[dir] })
	return stored, nil
}

// CheckParts fails if a sweep has begun to delete a part that a backup needs.
func (a *Archive) CheckParts(ctx context.Context, m *Manifest) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(describedAtOnce)
	for _, p := range slices.Concat(m.Shards...) {
		reads.Go(func() error {
			err := a.find(ctx, p.Dir+doneName)
			if errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%w: %s has been deleted", ErrDamaged, p.Dir)
			}
			return err
		})
	}
	return reads.Wait()
}

// Has reports whether no piece of a chain is missing.
func (s Stored) Has(chain Chain) bool {
	for _, p := range chain {
		if s[p.Dir] != p.Bytes() {
			return false
		}
	}
	return true
}

// Finished returns what an earlier try has made of a backup's shard, or nil.
func (a *Archive) Finished(ctx context.Context, stored Stored, id ID) (chain Chain, _ error) {
	for _, dir := range slices.Sorted(maps.Keys(stored)) {
		if idOfDir(dir) != id {
			continue
		} else if err := a.getJSON(ctx, dir+doneName, &chain); err == nil && stored.Has(chain) {
			return chain, nil
		} else if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	return nil, nil
}
