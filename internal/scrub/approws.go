package scrub

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/version"
)

// Nothing is signed of an app's rows, so a replica compares its own with a peer's. They are never read at
// one moment, and differ wherever a commit comes between. So a row is wrong only if it
// stands still on all replicas through many readings, each after a barrier, and most have another value.
// Nearly all runs of rows are alike, so hundreds are first compared by a digest of each. Those are of the same closed
// layers on both sides. The open layer waits for a later pass, by which its leader has written it anew.

const (
	steadyReadings = 8
	// doubtsInARun are looked into. Any more are likely to be a busy part of an index, and wait for the next pass.
	doubtsInARun    = 16
	comparePatience = time.Minute
	// runsAtOnce take about scrubStep.
	runsAtOnce = 180
)

var errRowDiffers = fmt.Errorf("%w: an app's row differs from that of most replicas", store.ErrCorrupt)

// rowsRequest is for a run of a shard's app rows.
type rowsRequest struct {
	Shard    int
	From, To []byte
	Date     actor.Time
	// Digest is that of the asker's own.
	Digest uint64
}

// rowsRun lacks its rows if they have the request's digest.
type rowsRun struct {
	Rows   []layers.Fingerprint
	Next   []byte
	Digest uint64
}

// digestsRequest asks in which runs a peer's rows differ.
type digestsRequest struct {
	Shard   int
	From    []byte
	Date    actor.Time
	Digests []layers.Digest
	// Published is the number of layers that they are of, from version.Eighth. With 0 they are of all, and of the open one.
	Published uint64 `cbor:",omitempty"`
}

func (sv *Service) checkDigests(ctx context.Context, req digestsRequest) (differing []int, err error) {
	if err := sv.catchUp(ctx, req.Shard); err != nil {
		return nil, err
	}
	err = sv.Committed(req.Shard, func(v store.View) (err error) {
		differing, err = layers.Differing(v, req.From, req.Digests, req.Published, req.Date.Std())
		return err
	})
	return differing, err
}

func (sv *Service) readRows(ctx context.Context, req rowsRequest) (run rowsRun, err error) {
	if err := sv.catchUp(ctx, req.Shard); err != nil {
		return run, err
	}
	err = sv.Committed(req.Shard, func(v store.View) (err error) {
		run.Rows, run.Next, err = layers.Fingerprints(v, req.From, req.To, req.Date.Std())
		return err
	})
	if run.Digest = xxhash.Sum64(rpc.Encode(run.Rows)); run.Digest == req.Digest {
		run.Rows = nil
	}
	return run, err
}

// compareRows goes on through a shard's app rows, while it has enough replicas for a majority against this one.
func (pass *scrubPass) compareRows(s int) (worked bool, err error) {
	sv := pass.sv
	p, err := sv.local(s).Comparison()
	now := actor.At(time.Now())
	if err != nil {
		p = store.Comparison{} // Saving it again is the cure.
	} else if p.Began == 0 { // A new node has no rows yet. A pass that began now would chase its load to the end.
		return false, store.Shard(s).SaveComparison(sv.cfg.DB, store.Comparison{Began: now})
	}
	if p.From == nil && !due(p.Began, now, rootsEvery(pass.every, p.Took)) {
		return false, nil
	}
	peers := sv.livePeers(s)
	if len(peers) < 2 || !sv.cfg.Cluster.Holds(s) {
		return false, nil
	} else if err := sv.cfg.Yield(); err != nil {
		return false, err
	} else if p.From == nil {
		p.Began = now
	}
	pass.rested = time.Now()
	if req := (rowsRequest{Shard: s, From: p.From, Date: actor.At(sv.cfg.Date())}); sv.cfg.Cluster.ActiveVersion() >= version.Seventh {
		p.From, err = pass.compareDigests(peers, req)
	} else {
		p.From, err = sv.compareRun(peers, req)
	}
	if errors.Is(err, errRowDiffers) {
		sv.cfg.Reports.Add(s, "", err)
	} else if err != nil {
		return false, err
	}
	p.Took = time.Since(p.Began.Std())
	return true, errors.Join(store.Shard(s).SaveComparison(sv.cfg.DB, p), pass.rest())
}

// partner is the peer that this node compares itself with. Each node is then asked by one other.
func (sv *Service) partner(peers []rpc.NodeID) []rpc.NodeID {
	following, _ := slices.BinarySearch(peers, sv.cfg.Cluster.Node())
	return peers[following%len(peers):][:1]
}

// compareDigests is compareRun for many runs.
func (pass *scrubPass) compareDigests(peers []rpc.NodeID, req rowsRequest) (next []byte, _ error) {
	sv, ask := pass.sv, digestsRequest{Shard: req.Shard, From: req.From, Date: req.Date}
	ctx, cancel := context.WithTimeout(sv.ctx, comparePatience)
	defer cancel()
	if err := sv.catchUp(ctx, req.Shard); err != nil {
		return nil, err
	}
	err := sv.Committed(req.Shard, func(v store.View) (err error) {
		ask.Digests, ask.Published, err = layers.Digests(v, req.From, runsAtOnce, sv.cfg.Cluster.ActiveVersion() >= version.Eighth, req.Date.Std())
		return err
	})
	if err != nil {
		return nil, err
	}
	other := sv.digests.CallEach(ctx, sv.partner(peers), func(rpc.NodeID) digestsRequest { return ask })[0]
	if other.Err != nil {
		return nil, other.Err
	}
	for _, i := range other.Resp {
		if req.From, req.To = ask.From, ask.Digests[i].To; i > 0 {
			req.From = ask.Digests[i-1].To
		}
		for first := true; first || req.From != nil; first = false {
			if err := pass.rest(); err != nil {
				return nil, err
			}
			if req.From, err = sv.compareRun(peers, req); err != nil {
				return nil, err
			}
		}
	}
	return ask.Digests[len(ask.Digests)-1].To, nil
}

// compareRun returns where the next run begins, or nil.
func (sv *Service) compareRun(peers []rpc.NodeID, req rowsRequest) (next []byte, _ error) {
	ctx, cancel := context.WithTimeout(sv.ctx, comparePatience)
	defer cancel()
	own, err := sv.readRows(ctx, req)
	if err != nil {
		return nil, err
	}
	if req.Digest = own.Digest; own.Next != nil {
		req.To = own.Next
	}
	other := sv.rows.CallEach(ctx, sv.partner(peers), func(rpc.NodeID) rowsRequest { return req })[0]
	if other.Err != nil {
		return nil, other.Err
	} else if next = own.Next; other.Resp.Next != nil {
		next = other.Resp.Next
	}
	if other.Resp.Digest == own.Digest {
		return next, nil
	}
	for _, key := range differing(own.Rows, other.Resp.Rows) {
		if err := sv.judgeRow(ctx, peers, rowsRequest{Shard: req.Shard, From: key, To: append(slices.Clip(key), 0), Date: req.Date}); err != nil {
			return nil, err
		}
	}
	return next, nil
}

// differing returns the first few keys in which two runs differ.
func differing(a, b []layers.Fingerprint) (keys [][]byte) {
	for len(a)+len(b) > 0 && len(keys) < doubtsInARun {
		if len(a) == 0 || len(b) > 0 && bytes.Compare(b[0].Key, a[0].Key) < 0 {
			a, b = b, a
		}
		inBoth := len(b) > 0 && bytes.Equal(a[0].Key, b[0].Key)
		if !inBoth || a[0].Value != b[0].Value {
			keys = append(keys, a[0].Key)
		}
		if a = a[1:]; inBoth {
			b = b[1:]
		}
	}
	return keys
}

// judgeRow returns errRowDiffers if this replica's is the wrong one.
func (sv *Service) judgeRow(ctx context.Context, peers []rpc.NodeID, row rowsRequest) error {
	var first []uint64
	for range steadyReadings {
		own, err := sv.readRows(ctx, row)
		digests := []uint64{own.Digest}
		for _, other := range sv.rows.CallEach(ctx, peers, func(rpc.NodeID) rowsRequest { return row }) {
			digests, err = append(digests, other.Resp.Digest), errors.Join(err, other.Err)
		}
		if first == nil {
			first = digests
		}
		if err != nil || !slices.Equal(first, digests) || !outvoted(digests) {
			return err
		}
	}
	return errRowDiffers
}

// outvoted reports whether most values are alike, and unlike the first.
func outvoted(values []uint64) bool {
	votes := map[uint64]int{}
	for _, v := range values {
		if votes[v]++; v != values[0] && 2*votes[v] > len(values) {
			return true
		}
	}
	return false
}
