package sim

import (
	"slices"
	"time"

	"github.com/larkfeed/atmirror/sim/repo"
	"github.com/larkfeed/atmirror/sim/wire"
)

// frame is a stream message without its seq, which each relay writes for itself.
type frame struct {
	data       []byte
	seqAt      int       // where in data the seq goes, or 0 if it has none
	number     int64     // a relay's seq is this plus its offset
	unnumbered bool      // it uses up no seq
	spareOnly  bool      // the first relay lost it
	at         time.Time // when it was published
}

func (f frame) appendTo(b []byte, seq int64) []byte {
	if f.seqAt > 0 {
		b = wire.AppendHead(append(b, f.data[:f.seqAt]...), wire.Uint, uint64(seq))
	}
	return append(b, f.data[f.seqAt:]...)
}

func appendHeader(b []byte, kind string, fields uint64) []byte {
	return wire.AppendHead(append(wire.AppendField(append(b, wire.Map|2), "t", kind), "\x62op\x01"...), wire.Map, fields)
}

// commitMessage is a #commit, open to tampering.
type commitMessage struct {
	did, rev  string
	at        time.Time
	since     Rev
	ops       []Op
	prevData  *CID
	tooBig    bool
	newFields bool // the header, the body and each op have one that no lexicon names

	commit         []byte
	records, nodes []byte // CAR blocks
}

func appendCAR(b, commit []byte, rest ...[]byte) []byte {
	cid := wire.Sum(commit)
	start := wire.AppendCARBlock(wire.AppendCARHeader(make([]byte, 0, 512), cid), &cid, commit)
	size := len(start)
	for _, blocks := range rest {
		size += len(blocks)
	}
	b = append(wire.AppendHead(b, wire.Bytes, uint64(size)), start...)
	for _, blocks := range rest {
		b = append(b, blocks...)
	}
	return b
}

func (m *commitMessage) frame() frame {
	fields := uint64(11)
	if m.prevData != nil {
		fields++
	}
	b := make([]byte, 0, 360+len(m.did)+128*len(m.ops)+len(m.commit)+len(m.records)+len(m.nodes))
	if m.newFields {
		b = append(wire.AppendHead(append(b, "\xa3\x61t\x67#commit\x62op\x01"+newField...), wire.Map, fields+1), newField...)
	} else {
		b = appendHeader(b, "#commit", fields)
	}
	b = wire.AppendHead(append(b, "\x63ops"...), wire.Array, uint64(len(m.ops)))
	for i := range m.ops {
		start := len(b)
		if b = appendOp(b, &m.ops[i]); m.newFields {
			b[start]++
			b = slices.Insert(b, start+1, []byte(newField)...)
		}
	}
	b = append(wire.AppendField(b, "rev", m.rev), "\x63seq"...)
	seqAt := len(b)
	b = repo.AppendTime(append(wire.AppendField(b, "repo", m.did), "\x64time"...), m.at)
	b = append(b, "\x65blobs\x80\x65since"...)
	if m.since == 0 {
		b = append(b, wire.Null)
	} else {
		b = m.since.Append(append(b, wire.Text|13))
	}
	cid := wire.Sum(m.commit)
	b = appendCAR(append(b, "\x66blocks"...), m.commit, m.nodes, m.records)
	b = wire.AppendLink(append(b, "\x66commit"...), &cid)
	b = wire.AppendBool(append(b, "\x66rebase\xf4\x66tooBig"...), m.tooBig)
	if m.prevData != nil {
		b = wire.AppendLink(append(b, "\x68prevData"...), m.prevData)
	}
	return frame{data: b, seqAt: seqAt}
}

func appendOp(b []byte, op *Op) []byte {
	fields, cid := byte(4), &op.CID
	if op.Prev.IsZero() {
		fields = 3
	}
	if cid.IsZero() {
		cid = nil
	}
	b = wire.AppendField(wire.AppendLink(append(append(b, wire.Map|fields), "\x63cid"...), cid), "path", op.Path)
	if !op.Prev.IsZero() {
		b = wire.AppendLink(append(b, "\x64prev"...), &op.Prev)
	}
	return wire.AppendField(b, "action", op.Action)
}

// startFrame writes the fields that every event but #commit begins with. Only #sync has a rev.
func startFrame(kind string, moreFields uint64, did, rev string) frame {
	if rev != "" {
		moreFields++
	}
	b := wire.AppendField(appendHeader(nil, kind, 3+moreFields), "did", did)
	if rev != "" {
		b = wire.AppendField(b, "rev", rev)
	}
	b = append(b, "\x63seq"...)
	return frame{data: repo.AppendTime(append(b, "\x64time"...), time.Now()), seqAt: len(b)}
}

func syncFrame(did, rev string, commit []byte) frame {
	f := startFrame("#sync", 1, did, rev)
	f.data = appendCAR(append(f.data, "\x66blocks"...), commit)
	return f
}

func identityFrame(did, handle string) frame {
	if handle == "" {
		return startFrame("#identity", 0, did, "")
	}
	f := startFrame("#identity", 1, did, "")
	f.data = wire.AppendField(f.data, "handle", handle)
	return f
}

func accountFrame(did, status string) frame {
	if status == StatusActive {
		f := startFrame("#account", 1, did, "")
		f.data = append(f.data, "\x66active\xf5"...)
		return f
	}
	f := startFrame("#account", 2, did, "")
	f.data = wire.AppendField(append(f.data, "\x66active\xf4"...), "status", status)
	return f
}

func infoMessage(name string) []byte {
	return wire.AppendField(appendHeader(nil, "#info", 1), "name", name)
}

func errorMessage(name string) []byte {
	return wire.AppendField([]byte("\xa1\x62op\x20\xa1"), "error", name)
}

// garbageFrame returns one of several messages that are no event, made from a sound frame.
func garbageFrame(sound frame, r *repo.Rand) frame {
	switch noise := r.CID(); r.Intn(4) {
	case 0:
		return frame{data: noise[:]}
	case 1:
		return frame{data: sound.data[:len(sound.data)/2], seqAt: min(sound.seqAt, len(sound.data)/2)}
	case 2:
		return startFrame("#unheardOf", 0, "did:example:garbage", "")
	default: // a length that promises far more than there is
		return frame{data: append(appendHeader(nil, "#commit", 1), "\x63ops\x9b\x7f\xff\xff\xff\xff\xff\xff\xff"...)}
	}
}
