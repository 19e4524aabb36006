package sim

// This file has what the protocol has announced, or has left room for.

import (
	"slices"
	"time"

	"github.com/larkfeed/atmirror/sim/repo"
	"github.com/larkfeed/atmirror/sim/wire"
)

// newField is a field that no lexicon names: "a2z": {"k": [1.5, true]}. It sorts before those of three letters that exist.
const newField = "\x63a2z\xa1\x61k\x82\xfb\x3f\xf8\x00\x00\x00\x00\x00\x00\xf5"

func cursorFrame() frame {
	b := append(appendHeader(nil, "#cursor", 2), "\x63seq"...)
	return frame{data: repo.AppendTime(append(b, "\x64time"...), time.Now()), seqAt: len(b)}
}

// sendUnknown publishes a well-formed message of each sort that a consumer must pass over. Nothing is lost.
func (n *Network) sendUnknown(f *fault) error {
	index, err := n.pickRepo(f)
	if err != nil {
		return err
	}
	host := n.hosts[n.standing(index).host]
	route{net: n, relay: n.relayOf(host.Index), host: host, index: index}.send(
		startFrame("#unheardOf", 0, n.Repo(index).DID(), ""),
		frame{data: append(appendHeader(nil, "#unheardOf", 1), newField...), unnumbered: true},
		frame{data: wire.AppendField(appendHeader(nil, "#unheardOf", 1), "seq", "not a number"), unnumbered: true},
		frame{data: []byte("\xa1\x62op\x02\xa1" + newField), unnumbered: true},
		frame{data: infoMessage("UnheardOf"), unnumbered: true},
	)
	f.fire(index)
	return nil
}

// MLDSAKey is the fault that gives an account such a key, and the Damage of the commits under it.
const MLDSAKey = "mldsa-key"

// An account commits so many times under an ML-DSA key, so far apart.
const mldsaCommits, mldsaGap = 4, 4 * time.Second

// takeMLDSAKey has an account commit under a key that no mirror can check, until it takes an ordinary one again.
func (n *Network) takeMLDSAKey(f *fault, a *account) {
	rotate := func(mldsa bool) {
		a.mldsa = mldsa
		n.changeKey(a, a.keyNumber+1)
		n.announceIdentity(a, n.routeOf(a, f))
	}
	commit := func(damage string) {
		d := n.draft(a, time.Now(), planEach)
		defer drafts.Put(d)
		n.accept(a, d, EventCommit, damage)
		if a.mldsa {
			a.unverifiable = MLDSAKey
		}
		n.route(a).send(d.message.frame())
	}
	a.frozen++
	rotate(true)
	commit(MLDSAKey)
	for i := range time.Duration(mldsaCommits - 1) {
		n.later(f, (i+1)*mldsaGap, func() {
			a.locked(func() {
				if a.mldsa && a.status == StatusActive {
					commit(MLDSAKey)
				}
			})
		})
	}
	f.fire(a.index)
	n.undoLocked(f, a, func() {
		a.frozen--
		rotate(false)
		commit("rotate-key") // It is sound, but follows a revision that a mirror does not hold.
	})
}

// Oversized returns the paths of the records at rev that are larger than the protocol allows.
func (r Repo) Oversized(rev Rev) (paths []string) {
	h := r.history()
	ops, _ := h.opsUpTo(rev)
	if !slices.ContainsFunc(h.ops[:ops], isOversized) {
		return nil
	}
	for _, op := range netOps(h.ops[:ops]) {
		if isOversized(op) {
			paths = append(paths, op.Key.String())
		}
	}
	return paths
}

// EverOversized reports whether the repo has had such a record at any revision.
func (r Repo) EverOversized() bool { return slices.ContainsFunc(r.history().ops, isOversized) }

func isOversized(op repo.Op) bool {
	return op.Key.Collection() == repo.Post && repo.OddityOf(op.Rev).Oversized()
}
