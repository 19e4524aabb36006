package hosts

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/hosts/budget"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
	"github.com/larkfeed/atmirror/internal/hosts/sweep"
	"github.com/larkfeed/atmirror/internal/verify/car"
)

// unchanged is a [sweep.Asker]. It only sorts out the answers that are no news. The repo's shard asks again about any other, and judges.
func (s *Service) unchanged(ctx context.Context, host string, repo sweep.Held, atCommit bool) (bool, error) {
	const byStatus, byCommit, byExport, byWholeExport = 0, 1, 2, 3
	ways := [...]func(*call) (RepoStatus, error){
		byStatus:      func(c *call) (RepoStatus, error) { return s.status(ctx, c, host, repo.DID) },
		byCommit:      func(c *call) (RepoStatus, error) { return s.latestCommit(ctx, c, host, repo.DID) },
		byExport:      func(c *call) (RepoStatus, error) { return s.exportedHead(ctx, c, host, repo.DID, repo.Rev) },
		byWholeExport: func(c *call) (RepoStatus, error) { return s.exportedHead(ctx, c, host, repo.DID, 0) },
	}
	first := byStatus
	switch known, _ := s.standIns.Peek(host); {
	case known.running < lacksAfter || time.Since(known.at) > lacksFor:
	case !known.renewing && time.Since(known.at) > lacksFor/2:
		known.renewing = true
		s.standIns.Add(host, known)
	case known.export && known.whole:
		first = byWholeExport
	case known.export:
		first = byExport
	default:
		first = byCommit
	}
	metPage := false // The host may only have been unwell then, and an export can ignore an account's status.
	for way := first; way < len(ways); way++ {
		c := &call{class: priority.Question}
		status, err := ways[way](c)
		switch {
		case c.redirected:
			return false, nil
		case c.unserved(err), way == byExport && err != nil && c.outcome == budget.Succeeded: // An empty difference may have no root.
			metPage = metPage || c.standIn
			continue
		case err != nil && (c.outcome == budget.Succeeded || IsEvasion(err)):
			return false, nil
		case err != nil:
			return false, markDown(err)
		case way == byStatus:
			s.standIns.Remove(host)
		case first == byStatus && !status.Missing:
			s.noteStandIn(host, way >= byExport)
		}
		if way >= byExport && status.Active {
			s.noteWhole(host, way == byWholeExport)
		}
		sameCommit := status.Head == repo.Head || status.Head == 0 && status.Rev == repo.Rev
		return status.Active && !metPage && (sameCommit || !atCommit), nil
	}
	return false, nil
}

// exportedHead reads only the header of an export.
func (s *Service) exportedHead(ctx context.Context, c *call, host, did string, since atp.Rev) (RepoStatus, error) {
	body, err := s.getRepo(ctx, c, host, did, since)
	if err != nil {
		return statusOf(err)
	}
	header := car.FromStream(io.LimitReader(body, maxErrorBytes), make([]byte, 256))
	root, err := header.Root()
	return RepoStatus{Active: true, Head: root.Short()}, errors.Join(err, body.Close())
}
