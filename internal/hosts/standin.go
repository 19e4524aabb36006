package hosts

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
)

// A host without getRepoStatus costs two or three requests for each account, and may have to be asked about all in a few minutes.
// So a node remembers which method stands in. That alone can confirm an account or hide it. Any other reply is asked for in full.

const (
	// A host lacks a method once it has said so of this many accounts running, and for this long after the latest.
	lacksAfter = 8
	lacksFor   = time.Minute // Halfway through, one account is asked about in full.
)

// standIn is what answers for a host that lacks getRepoStatus.
type standIn struct {
	export   bool // it lacks getLatestCommit too
	whole    bool // and it refuses since
	running  int
	at       time.Time
	renewing bool
}

// noteStandIn records that getLatestCommit, or else the export, has just answered in place of getRepoStatus.
// A host that answers nothing is unwell, and may lack nothing.
func (s *Service) noteStandIn(host string, export bool) {
	known, _ := s.standIns.Peek(host)
	if known.export != export {
		known.running = 0
	}
	s.standIns.Add(host, standIn{export: export, whole: known.whole, running: known.running + 1, at: time.Now()})
}

// noteWhole records whether an export that has stood in had to be asked for without since.
func (s *Service) noteWhole(host string, whole bool) {
	if known, ok := s.standIns.Peek(host); ok && known.whole != whole {
		known.whole = whole
		s.standIns.Add(host, known)
	}
}

// standInFor returns what to ask a host in place of getRepoStatus, if anything. Now and then a caller is sent to ask in full.
func (s *Service) standInFor(host string) (standIn, bool) {
	known, _ := s.standIns.Peek(host)
	lacks := known.running >= lacksAfter && time.Since(known.at) <= lacksFor
	if lacks && !known.renewing && time.Since(known.at) > lacksFor/2 {
		known.renewing, lacks = true, false
		s.standIns.Add(host, known)
	}
	return known, lacks
}

// StillActive is a short cut for Status, and for Exports after it, about an account that nobody has called anything but active.
// If there is no answer, those must be asked.
func (t *Turn) StillActive(ctx context.Context, did string, since atp.Rev) (status RepoStatus, byExport, answered bool) {
	t.routine = true
	known, lacks := t.s.standInFor(t.job.Host)
	if !lacks {
		return RepoStatus{}, false, false
	}
	var err error
	if known.export {
		status, err = t.Exports(ctx, did, since)
	} else {
		status, err = t.s.LatestCommit(ctx, t.begin(), t.job.Host, did)
		t.end(err, 0)
	}
	if err != nil || status.Redirected || status.Missing || status.Status == "deleted" {
		return RepoStatus{}, false, false
	}
	return status, known.export, true
}
