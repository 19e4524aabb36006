package feed

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/larkfeed/atmirror/internal/changelog"
)

// LostError is the refusal of the shards that have lost writes which the consumer may have been sent.
type LostError struct {
	error
	Shards []int `json:"shards"`
	Of     int   `json:"of"`
}

func (e *LostError) Unwrap() error { return e.error }

func isLoss(err error) bool {
	return errors.Is(err, changelog.ErrRestored) || errors.Is(err, changelog.ErrRewound)
}

// emptiedShard reads a piece of a cursor which says that the program holds nothing of one shard, whatever the other pieces say.
func (s Scope) emptiedShard(piece string) (shard int, ok bool) {
	number, ok := strings.CutPrefix(piece, EmptyCursor+".")
	if !ok {
		return 0, false
	}
	shard, err := strconv.Atoi(number)
	return shard, err == nil && shard >= 0 && shard < s.Shards
}

// isForeign reports whether another cluster gave out some of a text, which has been parsed as c.
func (s Scope) isForeign(text string, c Cursor) bool {
	if slices.ContainsFunc(c, func(p changelog.Position) bool { return p.Own != 0 && p.Named == 0 }) { // Format 1 began with no mark.
		return slices.ContainsFunc(c, func(p changelog.Position) bool { return p.Named == 0 && p.Timeline != 0 })
	}
	return slices.ContainsFunc(strings.Split(text, ","), s.hasOtherMark)
}

func (s Scope) hasOtherMark(piece string) bool {
	raw, err := base64.RawURLEncoding.DecodeString(piece)
	return err == nil && len(raw) > 4 && binary.BigEndian.Uint32(raw) != changelog.ClusterMark(s.Cluster)
}
