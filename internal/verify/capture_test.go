package verify_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/atp/atptest"
	"github.com/larkfeed/atmirror/internal/verify"
)

func captured(t testing.TB, format string, args ...any) []byte {
	return atptest.File(t, "refnet/capture/"+fmt.Sprintf(format, args...))
}

func capturedFrames(t testing.TB, name string) (frames [][]byte) {
	for data := captured(t, "%s.bin", name); len(data) > 0; {
		end := 4 + binary.BigEndian.Uint32(data)
		frames, data = append(frames, data[4:end]), data[end:]
	}
	return frames
}

func capturedKey(t testing.TB, format string, args ...any) (did string, key verify.Key) {
	var doc struct {
		ID                 string
		VerificationMethod []struct{ Type, PublicKeyMultibase string }
	}
	require.NoError(t, json.Unmarshal(captured(t, format, args...), &doc))
	key, err := verify.ParseKeyEntry(doc.VerificationMethod[0].Type, doc.VerificationMethod[0].PublicKeyMultibase)
	require.NoError(t, err)
	return doc.ID, key
}

var capturedStreams = []string{"before/firehose-pds0", "before/firehose-pds1", "after/firehose-pds0", "after/firehose-pds1"}

func TestCapturedFramesMatchTheirIndex(t *testing.T) {
	for _, name := range capturedStreams {
		index := json.NewDecoder(bytes.NewReader(captured(t, "%s.jsonl", name)))
		for _, frame := range capturedFrames(t, name) {
			var want struct {
				T, Repo, DID, Status, Handle string
				Seq                          atp.Seq
				Rev, Since                   atp.Rev
				PrevData                     atp.CID
				Active                       bool
				Time                         time.Time
			}
			require.NoError(t, index.Decode(&want))
			h, err := verify.Peek(frame)
			require.NoError(t, err)
			require.Equal(t, []any{want.T, want.Seq, want.Repo + want.DID, want.Time}, []any{h.Kind.String(), h.Seq, string(h.DID), h.Time()})
			e, err := verify.ParseEvent(frame)
			require.NoError(t, err)
			require.Equal(t,
				[]any{h.Kind, want.Seq, string(h.DID), want.Rev, want.Since, want.PrevData, want.Active, want.Status, want.Handle},
				[]any{e.Kind, e.Seq, e.DID, e.Rev, e.Since, e.PrevData, e.Active, e.Status, e.Handle})
		}
		require.False(t, index.More())
	}
	h, err := verify.Peek(capturedFrames(t, "future-cursor")[0])
	require.NoError(t, err)
	require.Equal(t, verify.KindError, h.Kind)
	require.Equal(t, "FutureCursor", h.Name)
}

// mirror is the least state that follows a repo.
type mirror struct {
	head    verify.Commit
	records map[string]atp.Entry
}

func (m *mirror) apply(t testing.TB, ops []atp.Op) {
	for _, op := range ops {
		require.Equal(t, m.records[op.Path].CID, op.Prev)
		if delete(m.records, op.Path); op.Action != atp.Delete {
			m.records[op.Path] = atp.Entry{Path: op.Path, CID: op.CID, Record: op.Record}
		}
	}
}

// load returns the repo that the last of cars names.
func load(spool verify.Spool, cars ...[]byte) (m mirror, err error) {
	x := verify.NewExport(spool)
	defer x.Close()
	var root atp.CID
	for _, car := range cars {
		if root, err = x.Add(bytes.NewReader(car)); err != nil {
			return m, err
		}
	}
	if m.head, err = x.Commit(root); err != nil {
		return m, err
	}
	m.records = map[string]atp.Entry{}
	return m, x.Walk(m.head.Data, func(e atp.Entry) error {
		e.Record = bytes.Clone(e.Record)
		m.records[e.Path] = e
		return nil
	})
}

func mustLoad(t testing.TB, cars ...[]byte) mirror {
	m, err := load(verify.Spool{}, cars...)
	require.NoError(t, err)
	return m
}

// The stream alone must rebuild every export, through same-key batches, empty commits, a key
// rotation and a migration.
func TestCapturedStreamRebuildsCapturedExports(t *testing.T) {
	keys := map[string][2]verify.Key{} // before and after
	for n := range 9 {
		did, after := capturedKey(t, "after/did/%d.json", n)
		before := after
		if n < 8 {
			_, before = capturedKey(t, "before/did/%d.json", n)
		}
		keys[did] = [2]verify.Key{before, after}
	}
	repos := map[string]*mirror{}
	var merged, empty, rotations, migrations int
	follow := func(stream string) {
		for _, frame := range capturedFrames(t, stream) {
			e, err := verify.ParseEvent(frame)
			require.NoError(t, err)
			if e.Kind != verify.KindCommit && e.Kind != verify.KindSync {
				continue
			}
			commit, err := e.Commit()
			require.NoError(t, err)
			require.True(t, commit.Verify(keys[e.DID][0]) == nil || commit.Verify(keys[e.DID][1]) == nil)
			if repos[e.DID] == nil {
				repos[e.DID] = &mirror{verify.Commit{Data: verify.EmptyRoot}, map[string]atp.Entry{}}
			}
			m := repos[e.DID]
			if e.Kind == verify.KindSync {
				require.Equal(t, m.head.Data, commit.Data)
				if e.Rev != commit.Rev {
					migrations++
					require.ErrorIs(t, commit.Verify(keys[e.DID][1]), verify.ErrSignature)
				} else if commit.Rev > m.head.Rev {
					rotations++
				}
			} else {
				ops, prev, err := e.Prove()
				require.NoError(t, err, "%s seq %d", stream, e.Seq)
				require.Equal(t, m.head.Data, prev)
				require.Equal(t, m.head.Rev, e.Since)
				m.apply(t, ops)
				if sent := bytes.Count(frame, []byte("\x66action")); sent > len(ops) {
					merged++
				} else if sent == 0 && e.Since != 0 {
					empty++
				}
			}
			m.head = commit
		}
	}
	compare := func(phase string, accounts ...int) {
		for _, n := range accounts {
			did, key := capturedKey(t, "%s/did/%d.json", phase, n)
			got := mustLoad(t, captured(t, "%s/car/%d.car", phase, n))
			require.NoError(t, got.head.Verify(key))
			require.Equal(t, *repos[did], got)
			for e := range maps.Values(got.records) {
				text, err := e.Record.AppendJSON(nil)
				require.NoError(t, err)
				require.True(t, json.Valid(text))
			}
		}
	}
	follow(capturedStreams[0])
	follow(capturedStreams[1])
	compare("before", 0, 1, 2, 3, 4, 5, 6, 7)
	follow(capturedStreams[2])
	follow(capturedStreams[3])
	compare("after", 0, 1, 2, 3, 4, 8)
	require.Equal(t, []int{3, 1, 1, 1}, []int{merged, empty, rotations, migrations})
}

func TestCapturedSinceRepliesCompleteEarlierExports(t *testing.T) {
	for n := range 5 {
		got := mustLoad(t, captured(t, "before/car/%d.car", n), captured(t, "after/since/%d.car", n))
		require.Equal(t, mustLoad(t, captured(t, "after/car/%d.car", n)), got)
	}
	for _, alone := range []string{"0", "0-at-head"} {
		_, err := load(verify.Spool{}, captured(t, "after/since/%s.car", alone))
		require.ErrorIs(t, err, verify.ErrIncomplete)
	}
	mustLoad(t, captured(t, "after/car/0.car"), captured(t, "after/since/0-at-head.car"))
}

func TestCapturedTornExportIsSignedButIncomplete(t *testing.T) {
	_, key := capturedKey(t, "torn/did.json")
	m, err := load(verify.Spool{}, captured(t, "torn/repo.car"))
	require.ErrorIs(t, err, verify.ErrIncomplete)
	require.NoError(t, m.head.Verify(key))
}
