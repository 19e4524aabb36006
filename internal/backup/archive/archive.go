// Package archive lays one mirror's backups out in a bucket.
//
//	backups/ID.json                 a manifest, written last: a backup without one does not exist
//	shards/N/ID.TRY/small-0000000   a part, which is one shard's rows or their changes, in two series of pieces
//	shards/N/ID.TRY/large-0000000
//	shards/N/ID.TRY/done.json       the part's description, so that an interrupted backup can go on
//	begun.json                      the latest backup that was begun
//	reserved/ID.TRY                 a wish for the ID of a manifest that has no parts of its own
//	clusters/ORDER-ORIGIN-ID.json   the mirror's clusters, from restore to restore; only the last may write
//	heartbeat.json                  when the last of them was running, if it keeps a schedule
//	restored/ORDER-ORIGIN-ID.json   the heartbeat that a restored cluster first found
//	exclusions/CLUSTER/N/ORDER.json a shard's list of exclusions, up to cluster version 5
//	exclusions/orders/CLUSTER/N/    a shard's orders and liftings, from version 6 on
//	listed/ORDER-ORIGIN-ID.json     when those lists were last known to be whole
//
// A manifest names all the parts that its restore needs, so any manifest can be deleted, and then every part that none names.
package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/larkfeed/atmirror/internal/bucket"
)

const (
	jsonSuffix = ".json"
	// maxJSONBytes is above a manifest with the most shards and the longest chains.
	maxJSONBytes = 512 << 20
)

// ErrDamaged means that an object is missing, or is not as it was written.
var ErrDamaged = errors.New("the backup is damaged")

// Archive is the backups at one address.
type Archive struct {
	bucket.Bucket
	Address string
}

// Open makes no request.
func Open(ctx context.Context, open bucket.Opener, address string) (*Archive, error) {
	address, err := bucket.Clean(address)
	if err != nil {
		return nil, err
	} else if open == nil {
		open = bucket.Open
	}
	b, err := open(ctx, address)
	return &Archive{b, address}, err
}

// summed is every small object.
type summed struct {
	Content json.RawMessage `json:"content"`
	CRC32   uint32          `json:"crc32"`
}

func (a *Archive) putJSON(ctx context.Context, key string, v any) error {
	text, err := json.Marshal(v)
	if err == nil {
		text, err = json.Marshal(summed{text, crc32.ChecksumIEEE(text)})
	}
	if err != nil {
		return err
	}
	return a.Put(ctx, key, bytes.NewReader(text))
}

func (a *Archive) getJSON(ctx context.Context, key string, v any) error {
	body, err := a.Get(ctx, key, 0)
	if err != nil {
		return err
	}
	defer body.Close()
	text, err := io.ReadAll(io.LimitReader(body, maxJSONBytes))
	if err != nil {
		return err
	}
	var s summed
	if json.Unmarshal(text, &s) != nil || crc32.ChecksumIEEE(s.Content) != s.CRC32 || json.Unmarshal(s.Content, v) != nil {
		return fmt.Errorf("%w: %s is not as it was written", ErrDamaged, key)
	}
	return nil
}
