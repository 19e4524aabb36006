package hosts

import (
	"context"

	"github.com/larkfeed/atmirror/internal/hosts/client"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
	"github.com/larkfeed/atmirror/internal/hosts/sweep"
)

// unchanged is a [sweep.Asker]. It only sorts out the answers that are no news. The repo's shard asks again about any other, and judges.
func (s *Service) unchanged(ctx context.Context, host string, repo sweep.Held, atCommit bool) (bool, error) {
	const byStatus, byCommit, byExport, byWholeExport = 0, 1, 2, 3
	ways := [...]func(*client.Call) (RepoStatus, error){
		byStatus:      func(c *client.Call) (RepoStatus, error) { return s.Status(ctx, c, host, repo.DID) },
		byCommit:      func(c *client.Call) (RepoStatus, error) { return s.LatestCommit(ctx, c, host, repo.DID) },
		byExport:      func(c *client.Call) (RepoStatus, error) { return s.ExportedHead(ctx, c, host, repo.DID, repo.Rev) },
		byWholeExport: func(c *client.Call) (RepoStatus, error) { return s.ExportedHead(ctx, c, host, repo.DID, 0) },
	}
	first := byStatus
	switch known, lacks := s.standInFor(host); {
	case !lacks:
	case known.export && known.whole:
		first = byWholeExport
	case known.export:
		first = byExport
	default:
		first = byCommit
	}
	metPage := false // The host may only have been unwell then, and an export can ignore an account's status.
	for way := first; way < len(ways); way++ {
		c := &client.Call{Class: priority.Question}
		status, err := ways[way](c)
		switch {
		case c.Redirected:
			return false, nil
		case c.Unserved(err), way == byExport && err != nil && c.Outcome == budget.Succeeded: // An empty difference may have no root.
			metPage = metPage || c.StandIn
			continue
		case err != nil && (c.Outcome == budget.Succeeded || IsEvasion(err)):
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
