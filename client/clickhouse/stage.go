package clickhouse

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/client/internal/sink"
)

// batch names rows in atmirror_staged. They are in steps, each small enough to be inserted as one
// block. A step has at most one row that takes a record back, and one that adds it.
type batch struct {
	Term   uint64 `json:"term"`
	Number uint64 `json:"number"`
	Steps  uint32 `json:"steps"`
	// Token is unique also among databases, whose views may fill one table.
	Token string `json:"token"`
	// Commit is the number of the commit that took it.
	Commit uint64 `json:"commit"`
	// Erases says that some account in it is erased.
	Erases bool    `json:"erases,omitempty"`
	Views  sending `json:"views,omitzero"`
}

const statusErased = "erased"

func (s *session) newBatch() batch {
	return batch{Term: s.term, Number: s.batches.Add(1), Token: rand.Text()}
}

// rows is the end of a query for them.
func (b batch) rows() string {
	return fmt.Sprintf(`FROM atmirror_staged WHERE term = %d AND batch = %d`, b.Term, b.Number)
}

// records is the end of a query for one step's records.
func (b batch) records(step uint32) string {
	return fmt.Sprintf(`%s AND step = %d AND sign != 0`, b.rows(), step)
}

func (b batch) is(other batch) bool { return b.Term == other.Term && b.Number == other.Number }

func (b batch) drop() string {
	return fmt.Sprintf(`ALTER TABLE atmirror_staged DROP PARTITION (%d, %d)`, b.Term, b.Number)
}

// stage adds a run of changes to a batch.
func (s *session) stage(ctx context.Context, b *batch, changes []client.Change) error {
	var emptied []string
	repos := sink.NetRepos(changes)
	for _, r := range repos {
		if b.Erases = b.Erases || r.Last.Status == statusErased; r.Emptied {
			emptied = append(emptied, r.Last.DID)
		}
	}
	for dids := range slices.Chunk(emptied, didsAtOnce) {
		if err := s.stageEmptying(ctx, b, dids); err != nil {
			return err
		}
	}
	rows := encodeStep(*b, repos, sink.NetWrites(changes))
	b.Steps++
	return s.db.insertRows(ctx, "atmirror_staged", rows)
}

// stageEmptying takes back every record that some repos have, once the batch's steps so far are counted.
// The feed cannot always say what they are.
func (s *session) stageEmptying(ctx context.Context, b *batch, dids []string) error {
	err := s.db.exec(ctx, fmt.Sprintf(`
		INSERT INTO atmirror_staged (term, batch, step, sign, %[1]s)
		WITH own AS (SELECT * %[2]s AND sign != 0 AND did IN %[3]s)
		SELECT %[4]d, %[5]d, %[6]d + intDiv(sum(%[7]d + length(record) + length(cbor)) OVER (ROWS UNBOUNDED PRECEDING), %[8]d), -1, %[1]s FROM (
			SELECT %[1]s FROM records WHERE did IN %[3]s AND (did, collection, rkey) NOT IN (SELECT did, collection, rkey FROM own)
			UNION ALL
			SELECT %[1]s FROM own WHERE sign = 1 AND (did, collection, rkey, step) IN (SELECT did, collection, rkey, max(step) FROM own GROUP BY ALL))`,
		recordColumns, b.rows(), list(dids), b.Term, b.Number, b.Steps, sink.OpBytes, s.Limits.RunBytes))
	if err != nil {
		return err
	}
	staged, err := queryRow[batch](ctx, s.db, `SELECT max(step + 1) AS steps `+b.rows())
	b.Steps = staged.Steps
	return err
}

// sweep drops what earlier sessions have staged and never committed.
func (s *session) sweep(ctx context.Context) error {
	left, err := query[batch](ctx, s.db, fmt.Sprintf(`SELECT DISTINCT term, batch AS number FROM atmirror_staged WHERE term < %d`, s.term))
	committed := s.log.current().Batches
	for _, b := range left {
		if err == nil && !slices.ContainsFunc(committed, b.is) {
			err = s.db.exec(ctx, b.drop())
		}
	}
	return err
}

// encodeStep returns a batch's next step as rows of atmirror_staged, in the format RowBinary.
func encodeStep(b batch, repos []sink.Repo, writes []sink.Write) []byte {
	size := len(repos) * sink.OpBytes
	for _, w := range writes {
		size += sink.OpBytes + len(w.First.Old) + len(w.Last.Record)
	}
	out := make([]byte, 0, size)
	add := func(sign int8, c *client.Change, op *client.Op, cid string, record, cbor []byte, repo sink.Repo) {
		collection, rkey := op.Split()
		out = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(out, b.Term), b.Number)
		out = append(binary.LittleEndian.AppendUint32(out, b.Steps), byte(sign))
		out = appendStrings(appendStrings(appendStrings(out, c.DID, collection, rkey, cid), record, cbor), c.Rev)
		out = binary.LittleEndian.AppendUint64(out, uint64(sink.Arrival(c).UnixMicro()))
		status, hasIdentity := "", byte(0)
		if repo.Last != nil {
			status = c.Status
		}
		if repo.HasIdentity {
			hasIdentity = 1
		}
		out = append(appendStrings(out, status, repo.Handle, repo.Host), hasIdentity)
	}
	for _, r := range repos {
		add(0, r.Last, &client.Op{}, "", nil, nil, r)
	}
	for _, w := range writes {
		if op := w.First; op.Action != "create" {
			add(-1, w.Change, op, op.Prev, op.Old, op.OldCBOR, sink.Repo{})
		}
		if op := w.Last; op.Action != "delete" {
			add(1, w.Change, op, op.CID, op.Record, op.RecordCBOR, sink.Repo{})
		}
	}
	return out
}

func appendStrings[T string | []byte](out []byte, texts ...T) []byte {
	for _, text := range texts {
		out = append(binary.AppendUvarint(out, uint64(len(text))), text...)
	}
	return out
}
