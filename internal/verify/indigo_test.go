package verify_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	comatproto "github.com/bluesky-social/indigo/api/atproto"
	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/bluesky-social/indigo/atproto/repo"
	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/ipfs/go-cid"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/atp/atptest"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/car"
	vt "github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func init() { slog.SetDefault(slog.New(slog.DiscardHandler)) } // indigo logs what it skips

var seeds = flag.Uint64("seeds", 30, "seeds for the comparisons with indigo")

const commitHeader = "\xa2\x61t\x67#commit\x62op\x01"

func indigoMessage(frame []byte) (*comatproto.SyncSubscribeRepos_Commit, error) {
	body, ok := bytes.CutPrefix(frame, []byte(commitHeader))
	if !ok {
		return nil, errors.New("not a commit")
	}
	var msg comatproto.SyncSubscribeRepos_Commit
	return &msg, msg.UnmarshalCBOR(bytes.NewReader(body))
}

func indigoSignature(data []byte, key verify.Key) error {
	public, err := atcrypto.ParsePublicMultibase(key.String())
	if err != nil {
		return err
	}
	commit, _, err := repo.LoadCommitFromCAR(context.Background(), bytes.NewReader(data))
	if err != nil {
		return err
	}
	return commit.VerifySignature(public)
}

// indigoVerdict is indigo's opinion of a #commit, apart from its time, which we do not read.
func indigoVerdict(frame []byte, key verify.Key) (err error) {
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("indigo panicked: %v", r)
		}
	}()
	msg, err := indigoMessage(frame)
	if err != nil {
		return err
	}
	msg.Time = syntax.DatetimeNow().String()
	if _, err := repo.VerifyCommitMessage(context.Background(), msg); err != nil {
		return err
	}
	return indigoSignature(msg.Blocks, key)
}

// lie changes what a commit claims, leaving its encoding and hashes sound.
func lie(rng *rand.Rand, c vt.Commit) []byte {
	c.Ops, c.Blocks = slices.Clone(c.Ops), maps.Clone(c.Blocks)
	cids := slices.SortedFunc(maps.Keys(c.Blocks), func(a, b atp.CID) int { return bytes.Compare(a[:], b[:]) })
	some := cids[rng.IntN(len(cids))]
	switch i, way := rng.IntN(max(len(c.Ops), 1)), rng.IntN(6); {
	case way == 0:
		c.PrevData = some
	case way == 1 || len(c.Ops) == 0:
		delete(c.Blocks, some)
	case way == 2:
		c.Ops = slices.Delete(c.Ops, i, i+1)
	case way == 3:
		c.Ops[i].Path += "x"
	case c.Ops[i].Action == atp.Create || way == 4 && c.Ops[i].Action == atp.Update:
		c.Ops[i].CID = some
	default:
		c.Ops[i].Prev = some
	}
	return c.Frame(1)
}

func lacksRoot(err error) bool {
	return err != nil && strings.Contains(err.Error(), "reading MST from CAR file: ipld: could not find")
}

// indigoOverlooks reports whether a damaged copy of c differs in a way that indigo does not check.
func indigoOverlooks(frame []byte, c *vt.Commit, ours outcome) bool {
	msg, _ := indigoMessage(frame)
	lax := slices.ContainsFunc(msg.Ops, func(op *comatproto.SyncSubscribeRepos_RepoOp) bool {
		return op.Action != "create" && op.Prev == nil // it then skips the inversion
	})
	shortDigest := ours.err != nil && strings.Contains(ours.err.Error(), "lacks a version 1 SHA-256 CID") // even of 0 bytes
	return ours.stage == unparsed || lax || shortDigest || msg.PrevData == nil || msg.Commit.String() != c.CID.String() ||
		msg.Since == nil || *msg.Since != c.Since.String() || !bytes.HasPrefix(msg.Blocks, car.AppendHeader(nil, c.CID))
}

func TestCommitsAgreeWithIndigo(t *testing.T) {
	verdicts := map[[2]bool]int{} // by ours and indigo's
	for seed := range *seeds {
		rng := rand.New(rand.NewPCG(seed, 0))
		size := 20 + rng.IntN(200)
		r := filled(size)
		key := r.Key()
		for range 8 {
			c := randomCommit(rng, r, 2*size, 1<<rng.IntN(5))
			frame := c.Frame(1)
			require.Equal(t, outcome{proven, nil, c.Commit, netOps(c), c.PrevData}, check(t, frame, key), "seed %d", seed)
			require.NoError(t, indigoVerdict(frame, key), "seed %d", seed)
			for i := range 12 {
				bad := lie(rng, *c)
				if i%2 == 0 {
					bad = atptest.Damage(rng, frame)
				}
				o, theirs := check(t, bad, key), indigoVerdict(bad, key)
				ours := o.stage == proven && o.prev == c.PrevData
				if ours {
					require.Equal(t, netOps(c), o.ops, "seed %d", seed)
				}
				verdicts[[2]bool{ours, theirs == nil}]++
				switch {
				case ours == (theirs == nil):
				case ours && len(c.Ops) == 0 && lacksRoot(theirs): // we need no tree to undo nothing
				case ours: // the damage must be in a field that we do not read
					require.True(t, i%2 == 0 && bytes.Contains(bad, vt.CAR(c.CID, c.Blocks)), "seed %d: %v", seed, theirs)
				default:
					require.True(t, i%2 == 0 && indigoOverlooks(bad, c, o), "seed %d: %v", seed, o.err)
				}
			}
		}
	}
	t.Log(verdicts)
	require.Greater(t, verdicts[[2]bool{false, false}], 10*verdicts[[2]bool{false, true}]+1000)
}

// indigoLoad returns the records that indigo finds in a signed export.
func indigoLoad(data []byte, key verify.Key) (map[string]atp.Entry, error) {
	if err := indigoSignature(data, key); err != nil {
		return nil, err
	}
	_, theirs, err := repo.LoadRepoFromCAR(context.Background(), bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	if theirs.MST.IsPartial() { // indigo leaves this check to its caller
		return nil, errors.New("partial tree")
	}
	records := map[string]atp.Entry{}
	return records, theirs.MST.Walk(func(path []byte, value cid.Cid) error {
		block, err := theirs.RecordStore.Get(context.Background(), value)
		if err == nil {
			records[string(path)] = atp.Entry{Path: string(path), CID: atp.CID(value.Bytes()), Record: block.RawData()}
		}
		return err
	})
}

func TestExportsAgreeWithIndigo(t *testing.T) {
	for seed := range *seeds {
		rng := rand.New(rand.NewPCG(seed, 0))
		r := filled(rng.IntN(1 << rng.IntN(8)))
		key, whole := r.Key(), r.Export()
		var written bytes.Buffer
		require.NoError(t, verify.WriteExport(&written, r.Head().Block, stream(r.Entries())))
		for i := range 20 {
			data := [][]byte{whole, written.Bytes()}[i%2]
			if i >= 2 {
				data = atptest.Damage(rng, data)
			}
			want, theirs := indigoLoad(data, key)
			got, ours := load(verify.Spool{}, data)
			requireSorted(t, ours)
			require.True(t, ours == nil || i >= 2, ours)
			if ours == nil && got.head.Data == verify.EmptyRoot && lacksRoot(theirs) {
				require.Equal(t, r.Head(), got.head) // we know the empty tree's block
			} else if ours == nil {
				require.NoError(t, theirs, "seed %d", seed)
				require.Equal(t, mirror{r.Head(), want}, got)
			} else if theirs == nil {
				require.ErrorContains(t, ours, "not a version 1 CAR", "indigo takes any tag for a link")
			}
		}
	}
}
