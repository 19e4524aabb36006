package feed

import (
	"context"
	"sync"

	"github.com/larkfeed/atmirror/internal/app"
)

// partBytes is the size at which a change goes on in another item: about 300
// ordinary records. An item may pass it by one op.
const partBytes = 64 << 10

// NewApp returns the app that fills the log of a consumer with this encoded [Spec].
func NewApp(spec []byte) (app.App, error) {
	s, err := DecodeSpec(spec)
	if err != nil {
		return nil, err
	}
	return consumer{s}, nil
}

type consumer struct{ spec Spec }

func (c consumer) Apply(_ context.Context, change *app.Change, batch *app.Batch) error {
	c.encode(change, batch.Append)
	return nil
}

// IgnoresOld spares the engine reading old records.
func (c consumer) IgnoresOld() bool { return c.spec.Detail != Full }

type scratch struct{ item, path []byte }

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

// encode hands a change's items to emit, which must copy them.
func (c consumer) encode(change *app.Change, emit func(item []byte)) {
	s := scratchPool.Get().(*scratch)
	defer scratchPool.Put(s)
	s.item, s.path = appendHead(s.item[:0], change, c.spec.Detail), s.path[:0]
	headBytes := len(s.item)

	// Account events pass any filter, or a consumer would keep serving a hidden account.
	wanted := len(c.spec.Collections) == 0 || change.Kind != app.Commit && change.Kind != app.Snapshot
	if wanted && c.spec.Detail == Heads {
		emit(s.item)
		return
	}
	for op := range change.Ops {
		if len(c.spec.Collections) > 0 && !c.spec.Collections.Match(op.Collection()) {
			continue
		}
		wanted = true
		if c.spec.Detail == Heads {
			break
		}
		if len(s.item) >= partBytes {
			emit(s.item)
			s.item, s.path = s.item[:headBytes], s.path[:0]
		}
		if c.IgnoresOld() {
			op.Old = nil
		}
		if c.spec.Detail == Ops {
			op.Record = nil
		}
		s.item = appendOp(s.item, &op, s.path)
		s.path = append(s.path[:0], op.Path...)
	}
	if wanted {
		emit(s.item)
	}
}
