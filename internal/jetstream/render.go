package jetstream

import (
	"strconv"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/feed"
)

const timeLayout = "2006-01-02T15:04:05.000Z"

const (
	kindCommit   = "commit"
	kindIdentity = "identity"
	kindAccount  = "account"
)

// event is the part of a message that both protocols share.
type event struct {
	at        uint64 // its entry's position
	did, kind string
	fields    []byte // of its kind, as JSON without the braces
}

func render(_ int, items []changelog.Item) (events []event, err error) {
	size := 0
	for _, item := range items {
		size += len(item.Data)
	}
	buf := make([]byte, 0, 3*size)
	for _, item := range items {
		part, err := changelog.DecodePart(item.Data)
		if err != nil {
			return nil, err
		}
		add := func(kind string, longer []byte) {
			events, buf = append(events, event{item.At, part.DID, kind, longer[len(buf):]}), longer
		}
		switch {
		case part.Kind == app.Commit || part.Kind == app.Snapshot:
			if err := part.EachOp(func(op *atp.Op) { add(kindCommit, appendCommit(buf, part.Rev, op)) }); err != nil {
				return nil, err
			}
		case item.More: // A purge is one event, however many records it deletes.
		case part.Kind == app.Identity:
			add(kindIdentity, appendIdentity(buf, &part, item.At))
		default:
			add(kindAccount, appendAccount(buf, &part, item.At))
		}
	}
	return events, nil
}

func appendCommit(dst []byte, rev atp.Rev, op *atp.Op) []byte {
	collection, rkey := atp.SplitPath(op.Path)
	dst, _ = rev.AppendText(append(dst, `"rev":"`...))
	dst = append(append(dst, `","operation":"`...), op.Action.String()...)
	dst = feed.AppendString(append(dst, `","collection":`...), collection)
	dst = feed.AppendString(append(dst, `,"rkey":`...), rkey)
	if op.Action != atp.Delete {
		dst = feed.AppendRefused(feed.AppendRecord(dst, `,"record`, op.Record), op)
		dst = op.Odd.AppendTextOr(append(dst, `,"cid":"`...), &op.CID)
		dst = append(dst, '"')
	}
	return dst
}

func appendIdentity(dst []byte, p *changelog.Part, at uint64) []byte {
	dst = appendStreamFields(dst, p, at)
	if p.Handle != "" {
		dst = feed.AppendString(append(dst, `,"handle":`...), p.Handle)
	}
	return dst
}

func appendAccount(dst []byte, p *changelog.Part, at uint64) []byte {
	dst = appendStreamFields(dst, p, at)
	dst = strconv.AppendBool(append(dst, `,"active":`...), p.Active)
	if !p.Active {
		status := actor.PublicStatus(p.StatusName())
		if status == actor.Untracked { // No deletes will ever follow, and no other word has a client forget an account.
			status = actor.Deleted
		}
		dst = feed.AppendString(append(dst, `,"status":`...), status)
	}
	return dst
}

// appendStreamFields stands in for the relay's seq and time with the entry's position.
func appendStreamFields(dst []byte, p *changelog.Part, at uint64) []byte {
	dst = feed.AppendString(append(dst, `"did":`...), p.DID)
	dst = strconv.AppendUint(append(dst, `,"seq":`...), at, 10)
	return append(changelog.TimeOf(at).UTC().AppendFormat(append(dst, `,"time":"`...), timeLayout), '"')
}
