package replica

import "github.com/larkfeed/atmirror/internal/replica/raftlog"

// A commit index goes to disk only along with entries, and Raft learns one only from a leader that has
// a quorum. That is too little where others have acted on a commit and the quorum has gone because of it:
// a removed voter has left, or a hollow one waits for a snapshot that includes it.

// saveCommit returns once the disk says that the entries up to index are committed.
func (g *group) saveCommit(index uint64) {
	if g.writing > 0 || g.written.Commit < index {
		g.written = g.hard
		g.log.Write(g.hard)
	}
}

// lastCommitted names a committed entry, which is the last one unless the log is being written.
func (g *group) lastCommitted() raftlog.Position {
	if term, err := g.log.Term(g.hard.Commit); err == nil && g.writing == 0 {
		return raftlog.Position{Term: term, Index: g.hard.Commit}
	}
	return g.applied
}

// learnCommit takes a peer's word that an entry is committed, and reports whether that was news.
// A leader loses its lead by it.
func (g *group) learnCommit(p raftlog.Position) bool {
	if g.hollow || p.Index <= g.hard.Commit || !g.holds(p) {
		return false
	}
	g.reload(func() {
		g.hard.Commit = max(g.hard.Commit, p.Index)
		g.log.Write(g.hard)
	})
	return true
}
