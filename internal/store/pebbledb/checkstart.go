package pebbledb

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// CheckStart reads from the disk what every start needs of the store, beside the shards: the
// files that describe it, and the rows of the cluster's membership group.
func (c *Cache) CheckStart(ctx context.Context, db *pebble.DB) error {
	err := c.checkDescription()
	if err != nil { // Pebble may have replaced the manifest meanwhile.
		err = c.checkDescription()
	}
	return errors.Join(err, c.CheckMembership(ctx, db))
}

func (c *Cache) checkDescription() error {
	desc, err := describe(c.files.FS, c.dir)
	if err != nil || desc.OptionsFilename == "" {
		return err
	}
	text, err := readFile(c.files.FS, desc.OptionsFilename)
	if err == nil {
		err = (&pebble.Options{Comparer: pebble.DefaultComparer, Merger: SumMerger}).CheckCompatibility(c.dir, string(text))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", desc.OptionsFilename, err)
	}
	return nil
}

func membershipTables(db *pebble.DB) ([]pebble.SSTableInfo, error) {
	levels, err := db.SSTables(pebble.WithKeyRangeFilter(ownRows.End, endOfKeys))
	return slices.Concat(levels...), err
}

// CheckMembership reads the files that hold the membership group's rows.
func (c *Cache) CheckMembership(ctx context.Context, db *pebble.DB) (err error) {
	// It keeps most tables from being deleted. For the others, the caller tries again.
	rows, err := db.NewIter(&pebble.IterOptions{LowerBound: ownRows.End, UpperBound: endOfKeys})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	tables, err := membershipTables(db)
	if err != nil {
		return err
	}
	inBlobs := false
	for _, info := range tables {
		path := c.files.PathJoin(c.dir, info.BackingSSTNum.String()+".sst")
		table, err := OpenTable(ctx, c.files.FS, path)
		if err == nil {
			err = errors.Join(table.ValidateBlockChecksums(), table.Close())
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		inBlobs = inBlobs || len(info.GetBlobReferenceFiles()) > 0
	}
	if !inBlobs {
		return nil
	}
	c.Empty() // A large layout lies in a blob file, which only the store can read.
	for ok := rows.First(); ok && err == nil; ok = rows.Next() {
		_, err = rows.ValueAndErr()
	}
	return errors.Join(err, c.reopen(ctx, db, membershipTables))
}
