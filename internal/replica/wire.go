package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/fitness"
)

// A batch is a version byte, then an envelope and messages made of varints and counted bytes. Raft's
// own protobuf encoding would copy every entry on arrival; this one leaves them in the batch.
const wireVersion = 1

// envelope is the sender's account of itself. A batch with no messages is a ping.
type envelope struct {
	to      uint64
	lane    Lane
	boot    uint64 // differs each time the sender starts
	silence uint64 // ticks since the sender heard the receiver
	flags   uint64

	rank   uint64      // with boot, the sender's incarnation
	yours  Incarnation // the receiver's, as the sender has pinned it
	digest uint64      // of all the sender's pins
	pins   []byte      // those pins, unless the receiver last had the same digest

	timing // on the control lane only
}

// A node's flags.
const (
	flagStrained  = 1 << iota // backfill must yield
	flagFull                  // it takes no new writes
	flagStalled               // its log has stopped
	flagBarred                // it may not lead a shard
	flagBrim                  // it is too full even for the writes that are in a leader's log already
	flagUnfit                 // others should lead, if they can
	flagCoresFull             // it has no CPU to spare

	flagsBadDisk = flagFull | flagStalled
)

// Messages of this package's own, numbered above Raft's. Their payload is in Context.
const (
	msgAsk       pb.MessageType = 100 + iota // where does your log stand? Index is a nonce
	msgTell                                  // the answer: Index is the nonce, Context a standing, and RejectHint its marks
	msgForgot                                // to the leader of Term: I lack entries that I acknowledged
	msgProbe                                 // to a node: in which terms are your replicas? Term and Index name the probe
	msgTerms                                 // the answer: Context has pairs of group and term
	msgNeed                                  // to a voter: keep the entries after Index for me, or none if that is 0
	msgMark                                  // to a node, behind the entries that were sent to it: Index names the mark
	msgIntroduce                             // to a node, from version 7 on: Context has the runs that the sender claims to continue
	msgVerdict                               // the answer: Context is a verdict
	msgBodies                                // to a follower, from version 8 on: an entry will have the refs in Context; Index names them
	msgHasBodies                             // the answer: they are durable here, unless it is a rejection
)

// message is a Raft message of one group. In a heartbeat, Index is the last entry that all replicas
// have. In a MsgSnap, Index and LogTerm name the entry before the leader's first, and there is no snapshot.
// In a hollow replica's answer to a heartbeat, they name the entry that its snapshot must include.
// In any other's, Commit is the last entry that it has applied.
type message struct {
	group uint16
	*pb.Message
}

// size bounds the message's encoding.
func (m message) size() int {
	n := 96 + len(m.Context)
	for _, e := range m.Entries {
		n += 32 + len(e.Data)
	}
	return n
}

func appendVarints(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

func appendCounted(b, data []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(data))), data...)
}

func encodeBatch(e envelope, messages []message) []byte {
	size := 256 + len(e.pins)
	for _, m := range messages {
		size += m.size()
	}
	b := appendVarints(make([]byte, 0, size), wireVersion, e.to, uint64(e.lane), e.boot, e.silence, e.flags)
	b = appendCounted(appendVarints(b, e.rank, e.yours.Rank, e.yours.Boot, e.digest), e.pins)
	if e.lane == LaneControl {
		b = appendVarints(b, uint64(e.sent), uint64(e.echo), e.mark, uint64(e.markTicks), uint64(len(e.waits)))
		for _, wait := range e.waits {
			b = appendVarints(b, uint64(wait-fitness.Unknown))
		}
	}
	for _, m := range messages {
		var reject uint64
		if m.GetReject() {
			reject = 1
		}
		b = appendVarints(b, uint64(m.group), uint64(m.GetType()), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint(), reject)
		b = appendCounted(b, m.Context)
		b = appendVarints(b, uint64(len(m.Entries)))
		for _, e := range m.Entries {
			b = appendCounted(appendVarints(b, e.GetTerm(), e.GetIndex(), uint64(e.GetType())), e.Data)
		}
	}
	return b
}

// wireReader yields zeros once it has failed.
type wireReader struct {
	rest   []byte
	failed bool
}

func (r *wireReader) varint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.rest, r.failed = nil, true
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// count reads a number of things, each of which takes at least size of the remaining bytes.
func (r *wireReader) count(size int) int {
	n := r.varint()
	if n > uint64(len(r.rest)/size) {
		r.rest, r.failed = nil, true
		return 0
	}
	return int(n)
}

func (r *wireReader) counted() (b []byte) {
	if n := r.count(1); n > 0 {
		b, r.rest = r.rest[:n:n], r.rest[n:]
	}
	return b
}

func decodeBatch(from uint64, b []byte) (e envelope, messages []message, err error) {
	r := wireReader{rest: b}
	if version := r.varint(); version != wireVersion {
		return e, nil, fmt.Errorf("replica: node %d speaks version %d, and this node version %d", from, version, wireVersion)
	}
	e = envelope{to: r.varint(), lane: Lane(r.varint()), boot: r.varint(), silence: r.varint(), flags: r.varint()}
	e.rank, e.yours, e.digest, e.pins = r.varint(), Incarnation{r.varint(), r.varint()}, r.varint(), r.counted()
	if e.lane == LaneControl {
		e.timing = r.timing()
	}
	for len(r.rest) > 0 {
		messages = append(messages, message{uint16(r.varint()), r.message(from, e.to)})
	}
	if r.failed {
		return e, nil, errors.New("replica: malformed batch")
	}
	return e, messages, nil
}

// timing skips the kinds of work that this program does not know.
func (r *wireReader) timing() timing {
	t := timing{sent: time.Duration(r.varint()), echo: time.Duration(r.varint()), mark: r.varint(), markTicks: int64(r.varint()), waits: fitness.NoWork()}
	for kind := range r.count(1) {
		if wait := time.Duration(r.varint()) + fitness.Unknown; kind < len(t.waits) {
			t.waits[kind] = wait
		}
	}
	return t
}

// message allocates a message together with the values that its fields point to.
func (r *wireReader) message(from, to uint64) *pb.Message {
	v := &struct {
		pb.Message
		kind                                         pb.MessageType
		from, to, term, logTerm, index, commit, hint uint64
		reject                                       bool
	}{
		from: from, to: to, kind: pb.MessageType(r.varint()), term: r.varint(), logTerm: r.varint(),
		index: r.varint(), commit: r.varint(), hint: r.varint(), reject: r.varint() != 0,
	}
	m := &v.Message
	m.Type, m.From, m.To, m.Term, m.LogTerm = &v.kind, &v.from, &v.to, &v.term, &v.logTerm
	m.Index, m.Commit, m.RejectHint, m.Reject = &v.index, &v.commit, &v.hint, &v.reject
	m.Context = r.counted()
	for range r.count(4) {
		e := &struct {
			pb.Entry
			term, index uint64
			kind        pb.EntryType
		}{term: r.varint(), index: r.varint(), kind: pb.EntryType(r.varint())}
		e.Term, e.Index, e.Type, e.Data = &e.term, &e.index, &e.kind, r.counted()
		m.Entries = append(m.Entries, &e.Entry)
	}
	return m
}
