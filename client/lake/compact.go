package lake

import (
	"cmp"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/parquet-go/parquet-go"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// keepCompacting runs a compaction of the root, which takes the batches' small files, beside one for each worker.
func (s *session) keepCompacting() {
	busy, done := map[string]bool{}, make(chan string, s.follower.Workers+1)
	look := time.NewTicker(min(s.Every, time.Second))
	defer look.Stop()
	for {
		for _, c := range s.sizes.planWithin(s.state.Load(), time.Now(), s.Keep) {
			room := s.follower.Workers
			if c.partition == "" || busy[""] {
				room++
			}
			if busy[c.partition] || len(busy) >= room {
				continue
			}
			busy[c.partition] = true
			s.background.Go(func() {
				if err := s.compact(c); err != nil && s.ctx.Err() == nil {
					s.follower.Logger.Warn("a compaction has failed, and will be tried again", "err", err)
					syncx.Sleep(s.ctx, s.renewEvery())
				}
				done <- c.partition
			})
		}
		select {
		case partition := <-done:
			delete(busy, partition)
		case <-look.C:
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *session) compact(c compaction) error {
	s.rewinding.RLock()
	defer s.rewinding.RUnlock()
	if !s.state.Load().has(c.inputs[0]) {
		return nil // A rewind has come since the plan.
	}
	outs := []*output{s.newOutput(s.ctx, c.partition)}
	if c.divides {
		outs = nil
		for digit := range int64(fanOut) {
			outs = append(outs, s.newOutput(s.ctx, c.partition+strconv.FormatInt(digit, fanOut)))
		}
	}
	defer func() {
		for _, out := range outs {
			out.release()
		}
	}()
	if err := s.rewrite(c, outs); err != nil {
		return err
	}
	var files []file
	for _, out := range outs {
		if err := out.close(); err != nil {
			return err
		}
		files = append(files, out.files...)
	}
	return s.commit(s.ctx, func(next *manifest) {
		if c.divides {
			next.retire(c.inputs)
			next.Files = append(next.Files, files...)
		} else {
			next.retire(c.inputs, files...)
		}
	})
}

// rewrite holds the tombstones in memory, and streams the rows past them.
func (s *session) rewrite(c compaction, outs []*output) error {
	outOf := func(did string) *output {
		return outs[xxhash.Sum64String(did)>>(60-4*len(c.partition))%uint64(len(outs))]
	}
	dead := graves{}
	var did string
	var ofAccount *grave
	var out *output
	copyLiving := func(rows []parquet.Row) error {
		for _, row := range rows {
			if out == nil || did != string(row[didColumn].ByteArray()) { // An account's rows mostly come together.
				did = row[didColumn].String()
				ofAccount, out = dead[did], outOf(did)
			}
			if ofAccount == nil || !ofAccount.cancels(row) {
				out.records.AddRow(row)
			}
		}
		for _, out := range outs {
			if err := out.flush(); err != nil {
				return err
			}
		}
		return nil
	}
	for pass, take := range []func([]parquet.Row) error{dead.add, copyLiving} {
		for _, f := range c.inputs {
			if f.hasTombstones() != (pass == 0) {
				continue
			} else if err := scan(s.ctx, s.store, f.Name, take); err != nil {
				return err
			}
		}
	}
	if !c.last {
		for did, g := range dead {
			g.writeTo(outOf(did), did)
		}
	}
	return nil
}

type tombstone struct{ version, due int64 }

// and returns one that does the work of both. The zero tombstone does none.
func (t tombstone) and(other tombstone) tombstone {
	return tombstone{max(t.version, other.version), min(cmp.Or(t.due, other.due), other.due)}
}

// graves has the tombstones of each DID.
type graves map[string]*grave

type grave struct {
	account tombstone
	records map[recordKey]tombstone
}

type recordKey struct{ collection, rkey string }

func keyOf(row parquet.Row) recordKey {
	return recordKey{string(row[collectionColumn].ByteArray()), string(row[rkeyColumn].ByteArray())}
}

func (all graves) add(rows []parquet.Row) error {
	for _, row := range rows {
		did, key, t := row[didColumn].String(), keyOf(row), tombstone{row[cancelsColumn].Int64(), row[dueColumn].Int64()}
		if all[did] == nil {
			all[did] = &grave{records: map[recordKey]tombstone{}}
		}
		if g := all[did]; key.collection == wholeAccount {
			g.account = g.account.and(t)
		} else {
			g.records[key] = g.records[key].and(t)
		}
	}
	return nil
}

func (g *grave) cancels(row parquet.Row) bool {
	version := row[versionColumn].Int64()
	return version < g.account.version || version < g.records[keyOf(row)].version
}

// writeTo leaves out the keys of an account that has gone.
func (g *grave) writeTo(out *output, did string) {
	for key, t := range g.records {
		if t.version <= g.account.version {
			g.account = g.account.and(t)
		} else {
			out.addTombstone(did, key.collection, key.rkey, t)
		}
	}
	if g.account.version != 0 {
		out.addTombstone(did, wholeAccount, "", g.account)
	}
}
