package record

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/bluesky-social/indigo/atproto/atdata"
	"github.com/bluesky-social/indigo/atproto/repo"
	"github.com/ipfs/go-cid"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/wire"
)

// checkHash reports whether a record's JSON form, encoded by indigo, has the CID that came with it.
func checkHash(value []byte, want string) error {
	if want == "" {
		return nil
	}
	fields, err := atdata.UnmarshalJSON(value)
	if err != nil {
		return err
	}
	block, err := atdata.MarshalCBOR(fields)
	if err != nil {
		return err
	}
	if got := wire.Sum(block).String(); got != want {
		return fmt.Errorf("the record hashes to %s, not %s", got, want)
	}
	return nil
}

// readExport has indigo read a CAR file, which checks each block's hash, and demands a whole tree with every record.
func readExport(ctx context.Context, car []byte, did string) (rev sim.Rev, digest Digest, err error) {
	commit, loaded, err := repo.LoadRepoFromCAR(ctx, bytes.NewReader(car))
	if err != nil {
		return 0, 0, err
	}
	if loaded.MST.IsPartial() {
		return 0, 0, errors.New("the tree has holes")
	}
	rev, ok := sim.ParseRev(commit.Rev)
	if !ok || commit.DID != did {
		return 0, 0, fmt.Errorf("the commit is of %s at %q", commit.DID, commit.Rev)
	}
	err = loaded.MST.Walk(func(path []byte, id cid.Cid) error {
		digest += DigestOf(string(path), id.String())
		_, err := loaded.RecordStore.Get(ctx, id)
		return err
	})
	return rev, digest, err
}
