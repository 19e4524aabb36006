package judge

import (
	"slices"

	"github.com/larkfeed/atmirror/audit/record"
)

func (j *judge) checkReads(e *epoch) {
	for _, read := range j.rec.Reads {
		if !e.holds(read.End) {
			continue
		}
		j.Checked[read.Kind.String()]++
		j.window(read.Start).Answers++
		switch {
		case j.checkStatus(e, read):
		case read.Path != "":
			j.checkRecord(e, read)
		default:
			j.checkRevision(e, read)
		}
	}
}

func (j *judge) checkRevision(e *epoch, read record.Read) {
	repo, node := &j.rec.Repos[read.Repo], j.rec.Nodes[read.Node]
	i, ok := j.find(read.Repo, read.Rev)
	if !ok {
		j.violate(Invented, read.End, "%s %s: %s at %s", node, read.Kind, repo.DID, read.Rev)
		return
	}
	if read.Kind == record.Export && read.Digest != j.state(read.Repo, i).Digest {
		j.violate(WrongState, read.End, "%s: export of %s at %s", node, repo.DID, read.Rev)
	}
	if floor := e.floor(read.Repo, read.Start); i < floor {
		j.violate(WentBack, read.End, "%s %s: %s is %d revisions behind %s, which was seen %v before the request",
			node, read.Kind, repo.DID, floor-i, repo.Revs[floor].Rev, read.Start.Sub(e.seen[read.Repo][floor]))
	}
	if read.Final && i != len(repo.Revs)-1 {
		j.violate(Unsettled, read.End, "%s %s: %s ends %d revisions behind", node, read.Kind, repo.DID, len(repo.Revs)-1-i)
	}
}

// checkRecord demands a version that the path held at some revision from the latest seen to the latest made.
func (j *judge) checkRecord(e *epoch, read record.Read) {
	floor := j.state(read.Repo, e.floor(read.Repo, read.Start)).Rev
	versions := slices.Concat([]record.Version{{}}, j.rec.Paths[record.Path{Repo: read.Repo, Path: read.Path}])
	rule := WrongState
	for i, version := range versions {
		if !explains(version, read) {
			continue
		}
		made, _ := j.find(read.Repo, version.Rev)
		if superseded := i+1 < len(versions) && versions[i+1].Rev <= floor; superseded {
			rule = WentBack
		} else if j.state(read.Repo, made).At <= read.End {
			return
		}
	}
	j.violate(rule, read.End, "%s %s: %s/%s (present: %t) when %s had been seen",
		j.rec.Nodes[read.Node], read.Kind, j.rec.Repos[read.Repo].DID, read.Path, shows(read), floor)
}

func explains(version record.Version, read record.Read) bool {
	switch {
	case read.Missed:
		return version.Digest != read.Digest
	case read.Kind == record.Search: // which gives no CID
		return version.Digest != 0
	}
	return version.Digest == read.Digest
}

// checkEnd demands that every node that is still up is ready, and has every repo and exact counts.
func (j *judge) checkEnd() {
	if j.rec.Settled == 0 || len(j.rec.Finishers) == 0 {
		j.violate(Unsettled, j.rec.Quiet, "the feeds did not catch up in time, or no node was ready")
	}
	for _, node := range j.rec.Unready {
		j.violate(Unready, j.rec.Quiet, "%s", j.rec.Nodes[node])
	}
	listed, rows, tallies := map[[2]int]bool{}, map[int]int{}, map[int]int{}
	for _, read := range j.rec.Reads {
		if read.Kind != record.Listing {
			continue
		}
		key := [2]int{read.Node, int(read.Repo)}
		if listed[key] {
			j.violate(Malformed, read.End, "%s lists %s twice", j.rec.Nodes[read.Node], j.rec.Repos[read.Repo].DID)
			continue
		}
		listed[key] = true
		if !j.rec.Repos[read.Repo].Absent() {
			rows[read.Node]++
		}
	}
	var alive int
	for i := range j.rec.Repos {
		if !j.rec.Repos[i].Absent() {
			alive++
		}
	}
	for _, t := range j.rec.Tallies {
		j.Checked["final counts"]++
		tallies[t.Node]++
		if want := j.rec.Totals[t.Key]; t.Count != want {
			j.violate(WrongCount, j.rec.Quiet, "%s: %s ends at %d, not %d", j.rec.Nodes[t.Node], t.Key, t.Count, want)
		}
	}
	for _, node := range j.rec.Finishers {
		if rows[node] != alive || tallies[node] != len(j.rec.Totals) {
			j.violate(Unsettled, j.rec.Quiet, "%s gave %d of %d repos and %d of %d counts",
				j.rec.Nodes[node], rows[node], alive, tallies[node], len(j.rec.Totals))
		}
	}
}
