package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/larkfeed/atmirror/internal/crashpoint"
	"github.com/larkfeed/atmirror/internal/store/bulk"
)

// Part of a dump is in the data store: the group must not exist, and can be imported again.
var midImport = crashpoint.New("import-midway")

// Import creates a group from what Dump wrote, with this node as its only voter. It reads no further than the
// dump's end. After a failure the group does not exist. Several groups can be imported at once.
//
// What follows an empty batch must be Sets in key order. Those go in as tables, like a snapshot.
func (h *Host) Import(ctx context.Context, group uint16, r io.Reader) error {
	return h.importAs(ctx, group, r, func(state applied) applied {
		state.Members = members{Since: state.Index, Voters: []uint64{h.id}}
		return state
	})
}

func (h *Host) importAs(ctx context.Context, group uint16, r io.Reader, as func(dumped applied) applied) error {
	return h.during(ctx, func(ctx context.Context) error {
		dump, err := ReadDump(r, group)
		if err != nil {
			return fmt.Errorf("importing group %d: %w", group, err)
		} else if err := h.beginImport(group); err != nil {
			return err
		}
		err = h.importRows(ctx, dump)
		if err == nil {
			err = h.flush(ctx) // So the flush under the lock is short.
		}
		h.adminMu.Lock()
		defer h.adminMu.Unlock()
		if err != nil {
			return errors.Join(fmt.Errorf("importing group %d: %w", group, err), h.erase(group, applied{}))
		}
		b := h.cfg.DB.NewBatch()
		must(b.Delete(ownKey(group, keyProgress), nil))
		h.store(b, group, as(dump.State))
		if err := h.flush(h.ctx); err != nil {
			return err
		}
		return h.addAndStart(group, 0)
	})
}

// beginImport keeps the group from being created in any other way.
func (h *Host) beginImport(group uint16) error {
	h.adminMu.Lock()
	defer h.adminMu.Unlock()
	if err := h.checkUnknown(group); err != nil {
		return err
	}
	log := h.log.Group(group)
	hard, _, _ := log.State()
	log.Write(hard) // Start-up looks only at the groups that the log names.
	h.wipe(group, applied{Condition: importing})
	return nil
}

func (h *Host) importRows(ctx context.Context, dump *DumpReader) error {
	tables, sorted := installer{host: h, group: dump.Group}, false
	err := dump.Each(func(repr []byte) (err error) {
		if sorted = sorted || len(repr) == batchrepr.HeaderLen; sorted {
			err = bySpan(repr, tables.add)
		} else {
			b := h.cfg.DB.NewBatch()
			var pins bulk.Pins
			h.addLean(b, dump.Group, repr, &pins)
			must(errors.Join(h.files.Commit(dump.Group, b), b.Close()))
			pins.Release()
		}
		midImport.Hit()
		return errors.Join(err, ctx.Err())
	})
	return errors.Join(err, tables.finish())
}

// bySpan cuts a batch of Sets wherever its keys go from one of a group's spans to the next.
func bySpan(repr []byte, fn func(chunk []byte) error) error {
	var span []byte
	from, count := batchrepr.HeaderLen, uint32(0)
	pass := func(to int) error {
		chunk := repr
		if count == 0 {
			return nil
		} else if to-from < len(repr)-batchrepr.HeaderLen {
			chunk = append(make([]byte, batchrepr.HeaderLen), repr[from:to]...)
			batchrepr.SetCount(chunk, count)
		}
		from, count = to, 0
		return fn(chunk)
	}
	for r := batchrepr.Read(repr); len(r) > 0; count++ {
		at := len(repr) - len(r)
		kind, key, _, _, _ := r.Next() // checkBatch has passed it.
		if kind != pebble.InternalKeyKindSet {
			return ErrDumpDamaged
		} else if span == nil || !bytes.HasPrefix(key, span) {
			if err := pass(at); err != nil {
				return err
			}
			span = key[:2]
		}
	}
	return pass(len(repr))
}
