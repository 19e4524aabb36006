package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/bucket"
)

const (
	// format is the version of this package's layout.
	format     = 1
	backupsDir = "backups/"
	begunKey   = "begun" + jsonSuffix
	idLayout   = "20060102T150405.000Z"
)

// ID names a backup after its start. Later backups have higher ones, whatever the clocks say.
type ID string

// IDAt returns that of a backup which begins at a time.
func IDAt(t time.Time) ID { return ID(t.UTC().Format(idLayout)) }

// Next returns a higher one.
func (id ID) Next() ID { return IDAt(id.Time().Add(time.Millisecond)) }

// Time is zero if it is no ID.
func (id ID) Time() time.Time {
	t, _ := time.Parse(idLayout, string(id))
	return t
}

func (id ID) key() string { return backupsDir + string(id) + jsonSuffix }

// Begun is a backup that may not be finished.
type Begun struct {
	ID      ID        `json:"id"`
	Cluster string    `json:"cluster"` // empty in the note of one that is concluded
	Began   time.Time `json:"began"`
	// Order tells the repeats of one command's request from other requests. A scheduled backup has none.
	Order string `json:"order,omitempty"`
}

// Begin notes a backup's start.
func (a *Archive) Begin(ctx context.Context, b Begun) error { return a.putJSON(ctx, begunKey, b) }

// Begun returns the last such note, or zero.
func (a *Archive) Begun(ctx context.Context) (b Begun, err error) {
	if err = a.getJSON(ctx, begunKey, &b); errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return Begun{}, nil
	}
	return b, err
}

// Manifest is a finished backup.
type Manifest struct {
	Format int `json:"format"`
	Begun
	Origin  string        `json:"origin"`
	Ended   time.Time     `json:"ended"`
	Apps    []string      `json:"apps,omitempty"`
	Rewound time.Duration `json:"rewound,omitempty"`
	// Previous is the newest backup that its writer knew of.
	Previous ID `json:"previous,omitempty"`
	// Loss is what a salvage could not read.
	Loss   json.RawMessage `json:"loss,omitempty"`
	Shards []Chain         `json:"shards"`
}

// Finish writes a manifest.
func (a *Archive) Finish(ctx context.Context, m *Manifest) error {
	m.Format, m.Ended = format, time.Now().UTC()
	return a.putJSON(ctx, m.ID.key(), m)
}

// Conclude notes that a backup has finished, so that nobody goes on with it if its manifest is deleted.
func (a *Archive) Conclude(ctx context.Context, id ID) error {
	if b, err := a.Begun(ctx); err != nil || b.ID > id || b.Cluster == "" {
		return err
	}
	return a.Begin(ctx, Begun{ID: id})
}

// IDs lists the finished backups, oldest first.
func (a *Archive) IDs(ctx context.Context) ([]ID, error) {
	return idsOf(bucket.Keys(ctx, a, backupsDir))
}

// IDsWith is IDs, from a listing that is new enough to have one, if that is not "".
func (a *Archive) IDsWith(ctx context.Context, id ID) ([]ID, error) {
	if id == "" {
		return a.IDs(ctx)
	}
	return idsOf(bucket.KeysWith(ctx, a, backupsDir, id.key()))
}

func idsOf(keys []string, err error) (ids []ID, _ error) {
	for _, key := range keys {
		if _, id := SplitAddress("/" + key); id.key() == key {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// Newest returns the last finished backup, or "". It asks for the last that was begun by name, since a listing may be late.
func (a *Archive) Newest(ctx context.Context) (ID, error) {
	ids, err := a.IDs(ctx)
	if err != nil {
		return "", err
	}
	newest := slices.Max(append(ids, ""))
	b, err := a.Begun(ctx)
	if err != nil {
		return "", err
	} else if b.ID <= newest {
		return newest, nil
	} else if err := a.find(ctx, b.ID.key()); errors.Is(err, fs.ErrNotExist) {
		return newest, nil
	} else if err != nil {
		return "", err
	}
	return b.ID, nil
}

// find gives [fs.ErrNotExist] for a missing object.
func (a *Archive) find(ctx context.Context, key string) error {
	body, err := a.Get(ctx, key, 0)
	if err != nil {
		return err
	}
	return body.Close()
}

// Manifest reads one.
func (a *Archive) Manifest(ctx context.Context, id ID) (*Manifest, error) {
	m := new(Manifest)
	if err := a.getJSON(ctx, id.key(), m); err != nil {
		return nil, err
	} else if m.Format > format {
		return nil, fmt.Errorf("%s is in a newer format: run a newer version", id.key())
	} else if m.ID != id || len(m.Shards) == 0 || slices.ContainsFunc(m.Shards, func(c Chain) bool { return len(c) == 0 }) {
		return nil, fmt.Errorf("%w: %s does not describe it", ErrDamaged, id.key())
	}
	return m, nil
}

// AddressOf returns the address of one backup.
func (a *Archive) AddressOf(id ID) string { return a.Address + "/" + id.key() }

// SplitAddress undoes AddressOf. The address of a whole archive has no ID.
func SplitAddress(address string) (archive string, id ID) {
	id = ID(strings.TrimSuffix(path.Base(address), jsonSuffix))
	if archive, found := strings.CutSuffix(address, "/"+id.key()); found && !id.Time().IsZero() {
		return archive, id
	}
	return address, ""
}
