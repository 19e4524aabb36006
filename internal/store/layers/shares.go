package layers

import (
	"bytes"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// ShareRange selects a run of one shard's shares of counters, for a ranking.
type ShareRange struct {
	// Prefix starts the counters' names. From is the first name, and has that prefix.
	Prefix, From []byte
	// Expiring selects the expiring counters, as they are at Now, in seconds since 1970.
	Expiring bool
	Now      int64
	// Slack, unless it is zero, leaves out the shares that are no larger.
	Slack int64
	// The run ends at the first name after so many rows have been read, or so many bytes kept.
	Rows, Bytes int
}

// counterBytes is what a Counter takes beside its name.
const counterBytes = 40

// Shares returns those in a range that are not zero, in the order of their names. next is the From of the rest, or nil.
func Shares(v store.View, app uint32, r ShareRange) (shares []Counter, next []byte, err error) {
	kind, suffix, encode, decode := byte(kindCounter), 0, func(k kv.Key, b []byte) kv.Key { return append(k, b...) }, bytes.Clone
	if r.Expiring {
		kind, suffix, encode, decode = kindExpiring, expirySuffix, kv.Key.Escaped, unescaped
	}
	start, minute := Space{App: app}.start(nil, kind).Clip(), minuteOf(time.Unix(r.Now, 0))
	var name []byte // as it is stored
	var share int64
	conclude := func() {
		if share > r.Slack || share < 0 && r.Slack == 0 {
			shares, r.Bytes = append(shares, Counter{decode(name), share}), r.Bytes-len(name)-counterBytes
		}
		share = 0
	}
	err = eachAppRow(v, app, kv.Span{Lo: encode(start, r.From), Hi: encode(start, r.Prefix).End()}, func(found *kv.Row) bool {
		if its := found.Key[len(start) : len(found.Key)-suffix]; !bytes.Equal(its, name) {
			if conclude(); r.Rows <= 0 || r.Bytes <= 0 {
				next = decode(its)
				return false
			}
			name = append(name[:0], its...)
		}
		if r.Rows--; !lapsed(found.Key, minute) {
			share += codec.Varint(found.Value)
		}
		return true
	})
	conclude()
	return shares, next, err
}
