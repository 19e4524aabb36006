package feed

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// ErrBadCursor means that a cursor was not issued to this consumer by this cluster.
var ErrBadCursor = errors.New("bad cursor")

// Cursor is a consumer's place: one log position for each shard.
type Cursor []uint64

// Scope is whose cursors these are. A checksum ties a cursor's text to it, so that
// one that is cut or mixed up is refused, not followed. A restored cluster has a
// new ID, since its logs have been wound back and will be written differently.
type Scope struct {
	Cluster  string
	Consumer string
	Shards   int
}

// AppendCursor appends a cursor's opaque, URL-safe form.
func (s Scope) AppendCursor(dst []byte, c Cursor) []byte {
	raw := make([]byte, 0, 6*len(c)+crc32.Size)
	for _, position := range c {
		raw = binary.AppendUvarint(raw, position)
	}
	raw = binary.BigEndian.AppendUint32(raw, s.sum(raw))
	return base64.RawURLEncoding.AppendEncode(dst, raw)
}

// ParseCursor reads what AppendCursor wrote.
func (s Scope) ParseCursor(text string) (Cursor, error) {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if n := len(raw) - crc32.Size; err == nil && n >= 0 && binary.BigEndian.Uint32(raw[n:]) == s.sum(raw[:n]) {
		var c Cursor
		d := decoder{rest: raw[:n]}
		for len(d.rest) > 0 {
			c = append(c, d.uvarint())
		}
		if d.err == nil && len(c) == s.Shards {
			return c, nil
		}
	}
	return nil, fmt.Errorf("%w: it is damaged, or is not for consumer %q, or comes from another cluster or from before a restore", ErrBadCursor, s.Consumer)
}

func (s Scope) sum(positions []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE([]byte(s.Cluster+"/"+s.Consumer)), crc32.IEEETable, positions)
}
