package verifytest

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
)

// A general encoder writes commits and frames, so that it cannot share a mistake with our parser.
var encoder = must(cbor.EncOptions{Sort: cbor.SortLengthFirst}.EncMode())

// Encode returns the DAG-CBOR of a value made of maps, slices, strings, integers and Links.
func Encode(value any) atp.Record { return must(encoder.Marshal(value)) }

// Link returns the value that Encode writes as a link, or as null for none.
func Link(cid atp.CID) any {
	if cid.IsZero() {
		return nil
	}
	return cbor.Tag{Number: 42, Content: append([]byte{0}, cid[:]...)}
}

// Frame returns a stream message of a type such as "#commit".
func Frame(messageType string, body map[string]any) []byte {
	return append(Encode(map[string]any{"t": messageType, "op": 1}), Encode(body)...)
}

// Commit is a #commit message. Change its fields before Frame to play a lax or a lying host.
type Commit struct {
	verify.Commit
	Since    atp.Rev
	PrevData atp.CID
	Ops      []atp.Op // as written, with Record and Old
	Blocks   map[atp.CID][]byte
}

// Frame returns the message.
func (c *Commit) Frame(seq atp.Seq) []byte { return Frame("#commit", c.Body(seq)) }

// Body returns the message's fields.
func (c *Commit) Body(seq atp.Seq) map[string]any {
	ops := []any{}
	for _, op := range c.Ops {
		fields := map[string]any{"action": op.Action.String(), "path": op.Path, "cid": anyLink(op.CID, op.Odd)}
		if !op.Prev.IsZero() {
			fields["prev"] = anyLink(op.Prev, op.OddPrev)
		}
		ops = append(ops, fields)
	}
	body := map[string]any{
		"seq": seq, "repo": c.DID, "time": timeOf(c.Rev), "rev": c.Rev.String(), "since": nil,
		"commit": Link(c.CID), "blocks": CAR(c.CID, c.Blocks), "ops": ops,
		"tooBig": false, "rebase": false, "blobs": []any{},
	}
	if c.Since != 0 {
		body["since"] = c.Since.String()
	}
	if !c.PrevData.IsZero() {
		body["prevData"] = Link(c.PrevData)
	}
	return body
}

func anyLink(cid atp.CID, odd atp.OddCID) any {
	if odd == "" {
		return Link(cid)
	}
	return cbor.RawMessage(odd.AppendLinkOr(nil, &cid))
}

// SyncFrame returns a #sync for the latest commit.
func (r *Repo) SyncFrame(seq atp.Seq) []byte {
	head := r.Head()
	body := r.body(seq)
	body["rev"], body["blocks"] = head.Rev.String(), CAR(head.CID, map[atp.CID][]byte{head.CID: head.Block})
	return Frame("#sync", body)
}

// AccountFrame returns an #account. The status "" or "active" makes it active.
func (r *Repo) AccountFrame(seq atp.Seq, status string) []byte {
	body := r.body(seq)
	active := status == "" || status == "active"
	if body["active"] = active; !active {
		body["status"] = status
	}
	return Frame("#account", body)
}

// IdentityFrame returns an #identity, without a handle if it is "".
func (r *Repo) IdentityFrame(seq atp.Seq, handle string) []byte {
	body := r.body(seq)
	if handle != "" {
		body["handle"] = handle
	}
	return Frame("#identity", body)
}

func (r *Repo) body(seq atp.Seq) map[string]any {
	return map[string]any{"seq": seq, "did": r.DID, "time": timeOf(r.Head().Rev)}
}

func timeOf(rev atp.Rev) string { return rev.Time().UTC().Format("2006-01-02T15:04:05.000") + "Z" }
