package verify_test

import (
	"bytes"
	"errors"
	"io"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/car"
	vt "github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func stream(entries []atp.Entry) iter.Seq2[atp.Entry, error] {
	return func(yield func(atp.Entry, error) bool) {
		for _, e := range entries {
			if !yield(e, nil) {
				return
			}
		}
	}
}

func open(t testing.TB, s verify.Spool, cars ...[]byte) *verify.Export {
	x := verify.NewExport(s)
	t.Cleanup(func() { require.NoError(t, x.Close()) })
	for _, data := range cars {
		_, err := x.Add(bytes.NewReader(data))
		require.NoError(t, err)
	}
	return x
}

func collect(x *verify.Export, root atp.CID) (entries []atp.Entry, err error) {
	err = x.Walk(root, func(e atp.Entry) error {
		if !x.InMemory() {
			e.Record = bytes.Clone(e.Record)
		}
		entries = append(entries, e)
		return nil
	})
	return entries, err
}

func requireRepo(t testing.TB, want *vt.Repo, x *verify.Export) {
	t.Helper()
	head, err := x.Commit(want.Head().CID)
	require.NoError(t, err)
	require.Equal(t, want.Head(), head)
	entries, err := collect(x, head.Data)
	require.NoError(t, err)
	require.Equal(t, want.Entries(), entries)
	complete, err := x.Complete(head.Data)
	require.True(t, complete, err)
}

func TestWhereBlocksAreKeptChangesNothing(t *testing.T) {
	r := filled(6000)
	r.Commit(
		vt.Put(notePath(1), atp.Record{}), vt.Put(notePath(3), like(0)),
		vt.Put(notePath(5), atp.Record(make([]byte, verify.MaxRecordBytes))), vt.Put(notePath(7), make([]byte, 70_000)),
	)
	data := r.Export()
	for _, memory := range []int64{1, 200_000, 2_000_000, 0} {
		dir := t.TempDir()
		x := open(t, verify.Spool{Dir: dir, MemoryBytes: memory}, data)
		require.Equal(t, memory == 0, x.InMemory())
		requireRepo(t, r, x)
		size := x.Size()
		_, err := x.Add(iotest.HalfReader(bytes.NewReader(data)))
		require.NoError(t, err)
		require.Equal(t, size, x.Size(), "repeated blocks are kept once")
		requireRepo(t, r, x)
		files, err := os.ReadDir(dir)
		require.NoError(t, err)
		require.Empty(t, files)
	}
}

func TestEveryCutIsIncompleteAndKeepsWhatCameBefore(t *testing.T) {
	r := filled(5)
	data := r.Export()
	for cut := range data {
		_, err := load(verify.Spool{}, data[:cut])
		require.ErrorIs(t, err, verify.ErrIncomplete, "cut at %d", cut)
		require.NotErrorIs(t, err, io.EOF)
	}
	x, reset := open(t, verify.Spool{}), errors.New("connection reset")
	root, err := x.Add(io.MultiReader(iotest.OneByteReader(bytes.NewReader(data)), iotest.ErrReader(reset)))
	require.ErrorIs(t, err, reset)
	require.ErrorIs(t, err, verify.ErrIncomplete)
	require.Equal(t, r.Head().CID, root)
	requireRepo(t, r, x)
}

func TestOnlyWhatTheRootReachesCounts(t *testing.T) {
	r := filled(30)
	old := r.Export()
	r.Commit(vt.Delete(notePath(2)))
	requireRepo(t, r, open(t, verify.Spool{}, old, r.Export()))
	requireRepo(t, filled(0), open(t, verify.Spool{}, filled(0).Export(verify.EmptyRoot)))
}

func TestFalseBlockCannotShadowATrueOne(t *testing.T) {
	r := filled(3)
	x := open(t, verify.Spool{})
	_, err := x.Add(bytes.NewReader(vt.CAR(r.Head().CID, map[atp.CID][]byte{r.Entries()[1].CID: {0xa0}})))
	require.ErrorIs(t, err, verify.ErrMalformed)
	_, err = x.Add(bytes.NewReader(r.Export()))
	require.NoError(t, err)
	requireRepo(t, r, x)
}

// Writes during a download take away the blocks that they supersede. The commits that made
// those writes fill the holes, and Complete must say so exactly when a fresh walk succeeds.
func TestTornExportHealsFromLaterCommits(t *testing.T) {
	torn := 0
	for seed := range uint64(10) {
		rng := rand.New(rand.NewPCG(seed, 0))
		r := filled(300)
		start := r.Clone()
		var commits []*vt.Commit
		var lost []atp.CID
		for i := range 12 {
			commits = append(commits, randomCommit(rng, r, 600, 4))
			for _, op := range commits[i].Ops {
				if i < 8 {
					lost = append(lost, op.Prev, commits[i].PrevData)
				}
			}
		}
		cars := [][]byte{start.Export(lost...)}
		x := open(t, verify.Spool{Dir: t.TempDir(), MemoryBytes: int64(seed % 2)}, cars...)
		for _, c := range commits {
			cars = append(cars, vt.CAR(c.CID, c.Blocks))
			_, err := x.Add(bytes.NewReader(cars[len(cars)-1]))
			require.NoError(t, err)
			complete, err := x.Complete(c.Data)
			require.NoError(t, err)
			_, err = load(verify.Spool{}, cars...)
			if require.Equal(t, err == nil, complete); !complete {
				torn++
			}
		}
		requireRepo(t, r, x)
		requireRepo(t, r, open(t, verify.Spool{}, cars[0], r.ExportSince(start.Head().Rev)))
	}
	require.Greater(t, torn, 10)
}

func TestFallbackIsCheckedAndCompleteDoesNotRepeatWork(t *testing.T) {
	r := filled(2000)
	own := mustLoad(t, r.Export()).records
	var all []atp.CID
	for _, e := range own {
		all = append(all, e.CID)
	}
	x := open(t, verify.Spool{}, r.Export(all...))
	x.Fallback = func(string) atp.Entry { return atp.Entry{Record: []byte{0xa0}} }
	_, err := collect(x, r.Head().Data)
	require.ErrorIs(t, err, verify.ErrIncomplete)

	asked, last := 0, notePath(2*1999)
	var reused []byte
	x.Fallback = func(path string) atp.Entry {
		if asked++; path == last {
			return atp.Entry{}
		}
		reused = append(reused[:0], own[path].Record...)
		return atp.Entry{Record: reused}
	}
	for i := range 50 {
		c := r.Commit(vt.Put(notePath(80*i+1), i))
		_, err := x.Add(bytes.NewReader(vt.CAR(c.CID, c.Blocks)))
		require.NoError(t, err)
		complete, err := x.Complete(c.Data)
		require.NoError(t, err)
		require.False(t, complete)
	}
	require.Less(t, asked, 3*len(own), "50 walks from scratch would ask 50 times for each")
	last = ""
	requireRepo(t, r, x)
}

func TestWalkStopsAtTheCallersError(t *testing.T) {
	r := filled(50)
	x, stop := open(t, verify.Spool{}, r.Export()), errors.New("stop")
	for range 2 { // the second time from the kept entries
		calls := 0
		require.Equal(t, stop, x.Walk(r.Head().Data, func(atp.Entry) error { calls++; return stop }))
		require.Equal(t, 1, calls)
		requireRepo(t, r, x)
	}
}

// endless repeats one section for ever.
type endless struct {
	section []byte
	sent    int
}

func (e *endless) Read(p []byte) (int, error) {
	n := copy(p, e.section[e.sent%len(e.section):])
	e.sent += n
	return n, nil
}

func TestExportLimits(t *testing.T) {
	r := filled(100)
	data, header := r.Export(), car.AppendHeader(nil, r.Head().CID)
	add := func(s verify.Spool, parts ...io.Reader) error {
		_, err := open(t, s).Add(io.MultiReader(parts...))
		return err
	}
	require.NoError(t, add(verify.Spool{MaxBytes: int64(len(data))}, bytes.NewReader(data)))
	require.ErrorIs(t, add(verify.Spool{MaxBytes: int64(len(data) - 1)}, bytes.NewReader(data)), verify.ErrLimit)
	_, err := load(verify.Spool{MaxBytes: int64(len(data))}, data, filled(99).Export())
	require.ErrorIs(t, err, verify.ErrLimit)
	for section, want := range map[string]error{
		string(car.AppendBlock(nil, r.Head().CID, r.Head().Block)): verify.ErrLimit,
		"\x04\x01\x55\x00\x00": verify.ErrLimit,
		"\x04\x02\x55\x00\x00": verify.ErrMalformed,
		"\xff\xff\xff\x7f":     verify.ErrLimit,
		"\x00":                 verify.ErrMalformed,
		"\xff":                 verify.ErrMalformed,
	} {
		body := &endless{section: []byte(section)}
		require.ErrorIs(t, add(verify.Spool{MaxBytes: 100_000}, bytes.NewReader(header), body), want, "%q", section)
		require.Less(t, body.sent, 101_000)
	}
	require.ErrorIs(t, add(verify.Spool{}, bytes.NewReader(bytes.Repeat([]byte("<html>"), 20))), verify.ErrMalformed)

	err = add(verify.Spool{Dir: filepath.Join(t.TempDir(), "absent"), MemoryBytes: 1}, bytes.NewReader(data))
	require.ErrorIs(t, err, verify.ErrDisk)
	require.NotErrorIs(t, err, verify.ErrIncomplete)
}

func TestOneRecordAtManyPathsCannotInflateAnExport(t *testing.T) {
	repeat := func(record atp.Record) error {
		r := vt.NewRepo(vt.DID(1))
		for i := range 4 {
			var writes []vt.Write
			for j := range 250 {
				writes = append(writes, vt.Put(notePath(250*i+j), record))
			}
			r.Commit(writes...)
		}
		_, err := collect(open(t, verify.Spool{}, r.Export()), r.Head().Data)
		return err
	}
	require.NoError(t, repeat(make([]byte, 10_000)))
	require.ErrorIs(t, repeat(make([]byte, 50_000)), verify.ErrLimit)
}

func TestAnInvalidPathIsPassedOn(t *testing.T) {
	for _, path := range []string{"/a", "note/a", "com.example.note/a b", "com.example.note/a/b", "com.example.note"} {
		r := filled(3)
		r.Commit(vt.Put(path, 1))
		got, err := load(verify.Spool{}, r.Export())
		require.NoError(t, err, path)
		require.Contains(t, got.records, path)
	}
}

func TestWriteExportNeverFinishesAWrongRepo(t *testing.T) {
	r := filled(1000)
	for name, damage := range map[string]func([]atp.Entry) []atp.Entry{
		"lost":     func(e []atp.Entry) []atp.Entry { return slices.Delete(e, 900, 901) },
		"changed":  func(e []atp.Entry) []atp.Entry { e[900].CID, e[900].Record = e[0].CID, e[0].Record; return e },
		"left out": func(e []atp.Entry) []atp.Entry { e[900].Record = nil; return e },
		"extra": func(e []atp.Entry) []atp.Entry {
			return append(e, atp.Entry{Path: "z.z.z/z", CID: e[0].CID, Record: e[0].Record})
		},
		"swapped": func(e []atp.Entry) []atp.Entry { e[900], e[901] = e[901], e[900]; return e },
	} {
		var out bytes.Buffer
		require.Error(t, verify.WriteExport(&out, r.Head().Block, stream(damage(r.Entries()))), name)
		_, err := load(verify.Spool{}, out.Bytes())
		require.ErrorIs(t, err, verify.ErrIncomplete, name)
	}
}

func FuzzExport(f *testing.F) {
	r := filled(8)
	want := mustLoad(f, r.Export())
	f.Add(r.Export(), uint8(0))
	f.Add(r.Export(r.Entries()[2].CID), uint8(3))
	f.Fuzz(func(t *testing.T, data []byte, bufferBytes uint8) {
		got, err := load(verify.Spool{}, data)
		if requireSorted(t, err); err == nil && got.head.CID == want.head.CID {
			require.Equal(t, want, got)
		}
		// Reading from memory and through any buffer must agree.
		var results [2][]string
		for i, blocks := range []car.Reader{car.FromBytes(data), car.FromStream(iotest.HalfReader(bytes.NewReader(data)), make([]byte, bufferBytes))} {
			_, err := blocks.Root()
			for err == nil {
				var b car.Block
				b, err = blocks.Next(1 << 20)
				results[i] = append(results[i], string(b.Data))
			}
			results[i] = append(results[i], err.Error())
		}
		require.Equal(t, results[0], results[1])
	})
}
