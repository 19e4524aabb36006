package verify_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/mr-tron/base58"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/car"
	vt "github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// These are the places where the specifications keep room to grow. journal/room-to-grow.md lists them all.

func TestACommitIsProvenWhateverItsMessageGainsOrLoses(t *testing.T) {
	r := filled(20)
	c := r.Commit(vt.Put(notePath(1), like(1)), vt.Put(notePath(2), like(3)), vt.Delete(notePath(4)))
	eachOp := func(body object, name string, value any) {
		for _, op := range body["ops"].([]any) {
			op.(map[string]any)[name] = value
		}
	}
	for name, grow := range map[string]func(header, body object){
		"a header field":       func(header, _ object) { header["shard"] = 1.5 },
		"a field":              func(_, body object) { body["a"], body["zzzzzzzzzzzz"] = []any{1.5, nil}, object{"seq": 1} },
		"no deprecated fields": func(_, body object) { delete(body, "tooBig"); delete(body, "rebase"); delete(body, "blobs") },
		"an op's field":        func(_, body object) { eachOp(body, "why", object{"cid": 1}) },
		"an action":            func(_, body object) { eachOp(body, "action", "upsert") },
		"an op that changes nothing": func(_, body object) {
			body["ops"] = append(body["ops"].([]any), object{"action": "touch", "path": notePath(6), "cid": vt.Link(c.CID), "prev": vt.Link(c.CID)})
		},
	} {
		header, body := object{"t": "#commit", "op": 1}, c.Body(1)
		grow(header, body)
		o := check(t, append(vt.Encode(header), vt.Encode(body)...), r.Key())
		require.Equal(t, proven, o.stage, "%s: %v", name, o.err)
		require.Equal(t, netOps(c), o.ops, name)
	}

	body := c.Body(1)
	body["ops"] = append(body["ops"].([]any), object{"action": "move", "path": notePath(6), "cid": vt.Link(c.CID)})
	require.Equal(t, unproven, check(t, vt.Frame("#commit", body), r.Key()).stage, "an action that the tree does not bear out")
}

func TestUnknownMessagesAndNamesAreReadAsSuch(t *testing.T) {
	frame := func(header, body object) []byte { return append(vt.Encode(header), vt.Encode(body)...) }
	for name, c := range map[string]struct {
		frame []byte
		want  verify.Kind
	}{
		"type":           {vt.Frame("#cursor", object{"seq": 7}), verify.KindUnknown},
		"type, text seq": {vt.Frame("#cursor", object{"seq": "2027-01-01"}), verify.KindUnknown},
		"op":             {frame(object{"op": 2, "t": "#commit"}, object{}), verify.KindUnknown},
		"info":           {vt.Frame("#info", object{"name": "Draining", "seq": 7}), verify.KindInfo},
		"error":          {frame(object{"op": -1}, object{"error": "Resharding", "more": 1}), verify.KindError},
	} {
		h, err := verify.Peek(c.frame)
		require.NoError(t, err, name)
		require.Equal(t, c.want, h.Kind, name)
	}
	for _, active := range []bool{true, false} {
		ev, err := verify.ParseEvent(vt.Frame("#account", object{"seq": 1, "did": "did:new:method", "active": active, "status": "hibernating", "until": 1.5}))
		require.NoError(t, err)
		require.Equal(t, []any{active, "hibernating"}, []any{ev.Active, ev.Status})
	}
}

func TestAnExportMayGainRootsFieldsAndBlocksOfOtherKinds(t *testing.T) {
	r := filled(20)
	section := func(data ...[]byte) []byte {
		return append(binary.AppendUvarint(nil, uint64(len(slices.Concat(data...)))), slices.Concat(data...)...)
	}
	header := vt.Encode(object{"roots": []any{vt.Link(r.Head().CID), vt.Link(r.Head().Data)}, "version": 1, "order": "stream"})
	sha512 := append([]byte("\x01\x71\x13\x40"), make([]byte, 64)...)
	blocks := r.Export()[len(car.AppendHeader(nil, r.Head().CID)):]
	requireRepo(t, r, open(t, verify.Spool{}, slices.Concat(section(header), section(sha512, []byte{0xa0}), section(sha512, make([]byte, 2<<20)), blocks)))
}

func TestAnotherRepoVersionIsNamed(t *testing.T) {
	_, err := verify.ParseCommit(vt.Encode(object{"did": vt.DID(1), "version": 4, "root": 1}))
	require.ErrorIs(t, err, verify.ErrMalformed)
	require.ErrorContains(t, err, "version 4 of the repo format is not supported")
}

func TestAKeyOfAnotherKindIsKeptNamedAndVerifiesNothing(t *testing.T) {
	head := filled(1).Head()
	for name, raw := range map[string][]byte{
		"ML-DSA-44":         append([]byte("\x90\x24"), bytes.Repeat([]byte{7}, 1312)...),
		"ML-DSA-87":         append([]byte("\x92\x24"), bytes.Repeat([]byte{7}, 2592)...),
		"Ed25519":           append([]byte("\xed\x01"), bytes.Repeat([]byte{7}, 32)...),
		"multicodec 0x4001": append([]byte("\x81\x80\x01"), bytes.Repeat([]byte{7}, 99)...),
	} {
		multikey := "z" + base58.Encode(raw)
		key, err := verify.ParseKey("did:key:" + multikey)
		require.NoError(t, err, name)
		require.Equal(t, multikey, key.String())
		require.ErrorIs(t, key.Err(), verify.ErrKeyKind)
		require.ErrorContains(t, key.Err(), name)
		require.ErrorIs(t, head.Verify(key), verify.ErrSignature)
	}
	require.NoError(t, filled(1).Key().Err())
}

func TestASignatureMayHaveAnyLength(t *testing.T) {
	r := filled(1)
	block := vt.Encode(object{"did": r.DID, "rev": r.Head().Rev.String(), "data": vt.Link(r.Head().Data), "prev": nil, "version": 3, "sig": make([]byte, 4627)})
	cid := atp.SumCID(atp.CodecCBOR, block)
	ev, err := verify.ParseEvent(vt.Frame("#sync", object{"seq": 1, "did": r.DID, "rev": r.Head().Rev.String(), "blocks": vt.CAR(cid, map[atp.CID][]byte{cid: block})}))
	require.NoError(t, err)
	_, err = ev.Commit()
	require.NoError(t, err)
	require.ErrorIs(t, ev.Verify(r.Key()), verify.ErrSignature)
}

func TestACommitMayGainOptionalFieldsUnderItsSignature(t *testing.T) {
	r := filled(3)
	r.Optional = object{"a": 1, "time": "now", "extension": object{"sig": []any{1.5}}}
	c := r.Commit(vt.Put(notePath(1), like(1)))
	require.True(t, c.HasOptionalFields())
	require.Equal(t, proven, check(t, c.Frame(1), r.Key()).stage)
	requireRepo(t, r, open(t, verify.Spool{}, r.Export()))

	forged, err := verify.ParseCommit(bytes.Replace(c.Block, []byte("now"), []byte("won"), 1))
	require.NoError(t, err)
	require.ErrorIs(t, forged.Verify(r.Key()), verify.ErrSignature)
	_, err = verify.ParseCommit(bytes.Replace(c.Block, []byte("time"), []byte("prev"), 1))
	require.ErrorIs(t, err, verify.ErrMalformed, "a repeated field")
	_, err = verify.ParseCommit(bytes.Replace(c.Block, []byte("\x63now"), vt.Encode(make([]byte, 4<<10)), 1))
	require.ErrorIs(t, err, verify.ErrLimit)
}

func TestAnExportMayCarryBlobsAndPathsOfNewForms(t *testing.T) {
	r := filled(3)
	r.Commit(vt.Put(notePath(1)+"/v2", like(1)), vt.Put("com.example.note/größe", like(2)))
	export := r.Export()
	for _, blob := range [][]byte{make([]byte, 100), make([]byte, 5<<20)} {
		export = car.AppendBlock(export, atp.SumCID(atp.CodecRaw, blob), blob)
	}
	requireRepo(t, r, open(t, verify.Spool{}, export))
}

func TestATreeNodeOfANewFormIsNamedAsSuch(t *testing.T) {
	entry := object{"k": []byte("2653ae71"), "p": 0, "t": nil, "v": vt.Link(verify.EmptyRoot)}
	longLink := cbor.Tag{Number: 42, Content: append([]byte("\x00\x01\x71\x13\x40"), make([]byte, 64)...)}
	for _, node := range []object{
		{"e": []any{entry}, "l": nil, "n": 1},
		{"e": []any{object{"k": entry["k"], "p": 0, "t": longLink, "v": entry["v"]}}, "l": nil},
	} {
		root := atp.SumCID(atp.CodecCBOR, vt.Encode(node))
		_, err := collect(open(t, verify.Spool{}, vt.CAR(root, map[atp.CID][]byte{root: vt.Encode(node)})), root)
		require.ErrorContains(t, err, "not supported")
	}
}
