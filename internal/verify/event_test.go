package verify_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
	vt "github.com/larkfeed/atmirror/internal/verify/verifytest"
)

type object = map[string]any

func notePath(n int) string { return fmt.Sprintf("com.example.note/%05d", n) }

// like is a record of the real mean size.
func like(n int) object {
	return object{"$type": "app.bsky.feed.like", "createdAt": "2026-08-03T10:53:01.327Z", "subject": object{
		"cid": verify.EmptyRoot.String(), "uri": fmt.Sprintf("at://did:plc:ewvi7nxzyoun6zhxrhs64oiz/app.bsky.feed.post/%013d", n),
	}}
}

// filled returns a repo with a record at every even path below 2n.
func filled(n int) *vt.Repo {
	r := vt.NewRepo(vt.DID(n))
	writes := make([]vt.Write, n)
	for i := range writes {
		writes[i] = vt.Put(notePath(2*i), like(i))
	}
	r.Commit(writes...)
	return r
}

// randomCommit makes up to n writes to different paths.
func randomCommit(rng *rand.Rand, r *vt.Repo, paths, n int) *vt.Commit {
	held := map[string]bool{}
	for _, e := range r.Entries() {
		held[e.Path] = true
	}
	var writes []vt.Write
	for _, i := range rng.Perm(paths)[:rng.IntN(min(n, paths)+1)] {
		if held[notePath(i)] && rng.IntN(3) > 0 {
			writes = append(writes, vt.Delete(notePath(i)))
		} else {
			writes = append(writes, vt.Put(notePath(i), like(rng.Int())))
		}
	}
	return r.Commit(writes...)
}

// stage is how far a frame got.
type stage int

const (
	unparsed stage = iota
	unsigned
	unproven
	proven
)

type outcome struct {
	stage  stage
	err    error
	commit verify.Commit
	ops    []atp.Op
	prev   atp.CID
}

// check runs every step on a frame, and holds each to what it promises for any input.
func check(t testing.TB, frame []byte, key verify.Key) (o outcome) {
	defer func() { requireSorted(t, o.err) }()
	h, peekErr := verify.Peek(frame)
	h.Time()
	e, err := verify.ParseEvent(frame)
	if o.err = err; err != nil {
		return o
	}
	require.NoError(t, peekErr)
	require.Equal(t, []any{e.Kind, e.Seq, e.DID}, []any{h.Kind, h.Seq, string(h.DID)})
	o.stage = unsigned
	if o.commit, o.err = e.Commit(); o.err != nil {
		return o
	}
	if o.err = o.commit.Verify(key); o.err != nil {
		return o
	}
	o.stage = unproven
	if o.ops, o.prev, o.err = e.Prove(); o.err == nil {
		o.stage = proven
	}
	return o
}

// requireSorted checks that an error is of exactly one kind.
func requireSorted(t testing.TB, err error) {
	kinds := 0
	for _, kind := range []error{nil, verify.ErrIncomplete, verify.ErrMalformed, verify.ErrLimit, verify.ErrSignature} {
		if errors.Is(err, kind) {
			kinds++
		}
	}
	require.Equal(t, 1, kinds, err)
}

// netOps is what Prove should give for a commit that names no path twice.
func netOps(c *vt.Commit) []atp.Op {
	ops := append([]atp.Op{}, c.Ops...)
	for i := range ops {
		ops[i].Old = nil
	}
	slices.SortFunc(ops, func(a, b atp.Op) int { return strings.Compare(a.Path, b.Path) })
	return ops
}

func TestBadCommitsFailAtTheRightStage(t *testing.T) {
	r := filled(100)
	good := r.Commit(vt.Put(notePath(51), like(-1)), vt.Put(notePath(100), like(-2)), vt.Delete(notePath(150)))
	require.Equal(t, outcome{proven, nil, r.Head(), netOps(good), good.PrevData}, check(t, good.Frame(1), r.Key()))
	forger := r.Clone()
	forger.Rotate()
	other := atp.SumCID(atp.CodecCBOR, nil)

	edit := func(change func(*vt.Commit)) []byte {
		c := *good
		c.Ops, c.Blocks = slices.Clone(c.Ops), maps.Clone(c.Blocks)
		change(&c)
		return c.Frame(1)
	}
	with := func(field string, value any) []byte {
		body := good.Body(1)
		if body[field] = value; value == nil {
			delete(body, field)
		}
		return vt.Frame("#commit", body)
	}
	bulk := func(c *vt.Commit, blocks, size int) {
		for i := range blocks {
			block := bytes.Repeat([]byte{byte(i)}, size)
			// This codec sorts last, so that these come after the commit.
			c.Blocks[atp.SumCID(0x72, block)] = block
		}
	}
	for name, c := range map[string]struct {
		frame []byte
		stage stage
		err   error
	}{
		"huge frame":     {with("pad", make([]byte, verify.MaxFrameBytes)), unparsed, verify.ErrLimit},
		"trailing byte":  {append(good.Frame(1), 0), unparsed, verify.ErrMalformed},
		"no seq":         {with("seq", nil), unparsed, verify.ErrMalformed},
		"seq 0":          {with("seq", 0), unparsed, verify.ErrMalformed},
		"seq 2^62":       {with("seq", 1<<62), unparsed, verify.ErrMalformed},
		"bad DID":        {with("repo", "alice"), unparsed, verify.ErrMalformed},
		"two DIDs":       {bytes.Replace(with("repp", vt.DID(7)), []byte("repp"), []byte("repo"), 1), unparsed, verify.ErrMalformed},
		"short rev":      {with("rev", "3jzfcijpj2z2"), unparsed, verify.ErrMalformed},
		"other DID":      {with("repo", vt.DID(7)), unsigned, verify.ErrMalformed},
		"other rev":      {with("rev", (good.Rev + 1).String()), unsigned, verify.ErrMalformed},
		"other commit":   {with("commit", vt.Link(other)), unsigned, verify.ErrMalformed},
		"no blocks":      {with("blocks", []byte{}), unsigned, verify.ErrIncomplete},
		"no commit":      {edit(func(c *vt.Commit) { delete(c.Blocks, c.CID) }), unsigned, verify.ErrIncomplete},
		"forged":         {forger.Commit().Frame(1), unsigned, verify.ErrSignature},
		"op dropped":     {edit(func(c *vt.Commit) { c.Ops = c.Ops[1:] }), unproven, verify.ErrMalformed},
		"no ops":         {with("ops", nil), unproven, verify.ErrMalformed},
		"ops not a list": {with("ops", "none"), unproven, verify.ErrMalformed},
		"op moved":       {edit(func(c *vt.Commit) { c.Ops[1].Path = c.Ops[0].Path + "a" }), unproven, verify.ErrMalformed},
		"no path":        {edit(func(c *vt.Commit) { c.Ops[0].Path = "" }), unproven, verify.ErrMalformed},
		"bad action":     {edit(func(c *vt.Commit) { c.Ops[0].Action = atp.Delete }), unproven, verify.ErrMalformed},
		"other record":   {edit(func(c *vt.Commit) { c.Ops[0].CID = c.Ops[1].CID }), unproven, verify.ErrMalformed},
		"other prev":     {edit(func(c *vt.Commit) { c.Ops[2].Prev = other }), unproven, verify.ErrMalformed},
		"create as edit": {edit(func(c *vt.Commit) { c.Ops[0].Prev = other }), unproven, verify.ErrMalformed},
		"other prevData": {with("prevData", vt.Link(other)), unproven, verify.ErrMalformed},
		"text prevData":  {with("prevData", other.String()), unproven, verify.ErrMalformed},
		"bad since":      {with("since", "yesterday"), unproven, verify.ErrMalformed},
		"false block":    {edit(func(c *vt.Commit) { c.Blocks[other] = []byte{1} }), unproven, verify.ErrMalformed},
		"no prev":        {edit(func(c *vt.Commit) { c.Ops[2].Prev = atp.CID{} }), unproven, verify.ErrIncomplete},
		"no record":      {edit(func(c *vt.Commit) { delete(c.Blocks, c.Ops[0].CID) }), unproven, verify.ErrIncomplete},
		"no root":        {edit(func(c *vt.Commit) { delete(c.Blocks, c.Data) }), unproven, verify.ErrIncomplete},
		"201 ops":        {edit(func(c *vt.Commit) { c.Ops = slices.Repeat(c.Ops, 67) }), unproven, verify.ErrLimit},
		"huge record":    {edit(func(c *vt.Commit) { bulk(c, 1, verify.MaxRecordBytes+1) }), proven, nil},
		"huge blocks":    {edit(func(c *vt.Commit) { bulk(c, 2, verify.MaxRecordBytes) }), unproven, verify.ErrLimit},
		"spare block":    {edit(func(c *vt.Commit) { bulk(c, 1, verify.MaxRecordBytes) }), proven, nil},
		"no prevData":    {with("prevData", nil), proven, nil},
		"empty since":    {with("since", ""), proven, nil},
		"unknown field":  {with("did", object{"a": []any{1.5}}), proven, nil},
	} {
		o := check(t, c.frame, r.Key())
		require.ErrorIs(t, o.err, c.err, name)
		require.Equal(t, c.stage, o.stage, name)
		if o.stage == proven {
			require.Equal(t, good.PrevData, o.prev)
		}
	}
}

func TestOpsOnOnePathGiveTheirNetEffect(t *testing.T) {
	path := notePath(2)
	for name, c := range map[string]struct {
		writes []vt.Write
		want   []atp.Action
	}{
		"create, delete": {[]vt.Write{vt.Put(notePath(3), 1), vt.Delete(notePath(3))}, nil},
		"create, update": {[]vt.Write{vt.Put(notePath(3), 1), vt.Put(notePath(3), 2)}, []atp.Action{atp.Create}},
		"delete, create": {[]vt.Write{vt.Delete(path), vt.Put(path, 1)}, []atp.Action{atp.Update}},
		"update, delete": {[]vt.Write{vt.Put(path, 1), vt.Delete(path)}, []atp.Action{atp.Delete}},
		"there and back": {[]vt.Write{vt.Put(path, 1), vt.Put(path, like(1))}, nil},
	} {
		r := filled(10)
		m := mustLoad(t, r.Export())
		o := check(t, r.Commit(c.writes...).Frame(1), r.Key())
		require.NoError(t, o.err, name)
		var got []atp.Action
		for _, op := range o.ops {
			got = append(got, op.Action)
		}
		require.Equal(t, c.want, got, name)
		m.apply(t, o.ops)
		require.Equal(t, mustLoad(t, r.Export()).records, m.records, name)
	}
}

func TestOneRecordAtManyPathsCannotInflateACommit(t *testing.T) {
	r, record := vt.NewRepo(vt.DID(1)), vt.Encode(make([]byte, 100_000))
	var writes []vt.Write
	for i := range verify.MaxOps {
		writes = append(writes, vt.Put(notePath(i), record))
	}
	require.ErrorIs(t, check(t, r.Commit(writes...).Frame(1), r.Key()).err, verify.ErrLimit)
}

func TestOtherKinds(t *testing.T) {
	r := filled(3)
	parse := func(frame []byte) *verify.Event {
		e, err := verify.ParseEvent(frame)
		require.NoError(t, err)
		return e
	}
	require.True(t, parse(r.AccountFrame(1, "")).Active)
	require.Equal(t, "throttled", parse(r.AccountFrame(1, "throttled")).Status)
	require.Equal(t, "unknown", parse(r.AccountFrame(1, "<b>\n")).Status)
	require.Equal(t, "alice.test", parse(r.IdentityFrame(1, "alice.test")).Handle)
	require.Empty(t, parse(r.IdentityFrame(1, "not a handle")).Handle)
	require.Equal(t, &verify.Event{Seq: 9}, parse(vt.Frame("#tombstone", object{"seq": 9, "did": r.DID})))
	require.Equal(t, verify.KindUnknown, parse(append(vt.Encode(object{"op": 2, "t": "#commit"}), 0xa0)).Kind)

	h, err := verify.Peek(vt.Frame("#info", object{"name": "OutdatedCursor", "message": "sorry"}))
	require.NoError(t, err)
	require.Equal(t, []any{verify.KindInfo, "OutdatedCursor", "sorry"}, []any{h.Kind, h.Name, h.Message})
	h, err = verify.Peek(vt.Frame("#commit", object{"seq": 9, "repo": 1}))
	require.ErrorIs(t, err, verify.ErrMalformed)
	require.Equal(t, atp.Seq(9), h.Seq)
	_, err = verify.ParseEvent(vt.Frame("#account", object{"seq": 9, "did": r.DID}))
	require.ErrorIs(t, err, verify.ErrMalformed, "a missing active must not read as false")
	_, err = verify.ParseEvent(vt.Frame("#sync", object{"seq": 9, "did": r.DID, "rev": "3jzfcijpj2z2a", "blocks": make([]byte, 10_001)}))
	require.ErrorIs(t, err, verify.ErrLimit)

	retired := r.Key()
	r.Rotate()
	require.Equal(t, r.Head(), check(t, r.SyncFrame(1), r.Key()).commit)
	require.Equal(t, unproven, check(t, r.SyncFrame(1), r.Key()).stage)
	require.ErrorIs(t, check(t, r.SyncFrame(1), retired).err, verify.ErrSignature)
}

// Whatever proves against the true earlier root must be the true change.
func FuzzFrame(f *testing.F) {
	r := filled(20)
	good := r.Commit(vt.Put(notePath(11), 1), vt.Put(notePath(20), 2), vt.Delete(notePath(30)))
	key := r.Key()
	for _, frame := range [][]byte{good.Frame(1), r.SyncFrame(2), r.AccountFrame(3, "deleted"), r.IdentityFrame(4, "a.test"), vt.Frame("#info", nil)} {
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		o := check(t, frame, key)
		if o.stage >= unproven {
			require.Equal(t, good.Commit, o.commit)
		}
		if o.stage == proven && o.prev == good.PrevData {
			require.Equal(t, netOps(good), o.ops)
		}
	})
}

func FuzzCommit(f *testing.F) {
	r := filled(1)
	head, key := r.Head(), r.Key()
	f.Add(head.Block)
	f.Fuzz(func(t *testing.T, block []byte) {
		c, err := verify.ParseCommit(block)
		requireSorted(t, err)
		require.Equal(t, bytes.Equal(block, head.Block), err == nil && c.Verify(key) == nil)
	})
}
