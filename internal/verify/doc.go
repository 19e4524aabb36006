// Package verify turns untrusted bytes into verified changes. It holds no state about repos
// and does no I/O beyond the readers and writers it is given and an export's temporary file.
//
// For a stream message:
//
//  1. Peek routes it.
//  2. ParseEvent reads its fields.
//  3. Event.Commit and Commit.Verify show that the repo's key signed a new root.
//  4. Event.Prove shows that the ops, which are not signed, are the whole difference between that
//     root and an earlier one: it undoes them on the slice of the tree that the message carries.
//  5. The caller checks that the earlier root and Since are what it holds, and that the revision
//     is neither old nor in the future.
//
// Steps 3 and 4 fail apart. A bad signature may be anyone's forgery, and must change nothing;
// a good one with a bad proof means that the repo really has moved.
//
// For an export: Export.Add takes the blocks, Export.Commit and Commit.Verify vouch for a root,
// and Export.Walk yields what that root reaches. Nothing else in the file counts.
//
// Results alias their input rather than copy it.
package verify

import (
	"errors"

	"github.com/larkfeed/atmirror/internal/verify/car"
	"github.com/larkfeed/atmirror/internal/verify/flaw"
	"github.com/larkfeed/atmirror/internal/verify/mst"
	"github.com/larkfeed/atmirror/internal/verify/spool"
)

// Every error of this package wraps one of these, or comes from the caller's own function or writer.
var (
	// ErrIncomplete means that input was cut short or lacks a block. More input may cure it.
	ErrIncomplete = flaw.ErrIncomplete
	// ErrMalformed means that input breaks the protocol.
	ErrMalformed = flaw.ErrMalformed
	// ErrLimit means that input is larger, deeper or wider than we accept.
	ErrLimit = flaw.ErrLimit
	// ErrSignature means that the key did not sign the commit.
	ErrSignature = errors.New("signature does not match the key")
	// ErrKeyKind is what Key.Err says of a key that can check no signature.
	ErrKeyKind = errors.New("this kind of signing key is not supported")
	// ErrDisk means that an export's temporary file failed, which says nothing about the input.
	ErrDisk = spool.ErrDisk
)

// Limits on input. Those on a tree's shape are in package mst, and those on an export in Spool.
const (
	MaxFrameBytes        = 5 << 20
	MaxCommitBlocksBytes = 2_000_000
	MaxSyncBlocksBytes   = 10_000
	MaxOps               = 200
	MaxRecordBytes       = car.MaxBlockBytes
	// MaxOpsBytes bounds a commit's new records, counting one again for each path that holds it.
	MaxOpsBytes = 4 << 20
)

// EmptyRoot is the root of a repo without records.
var EmptyRoot = mst.EmptyRoot

// RootBuilder computes a tree's root from its entries in path order, in bounded memory.
type RootBuilder = mst.Builder
