package settings

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/replica"
)

// A line that is deleted from a file and added again is meant anew, although the mirror has taken that very list before.
// Nodes may have different lists, so only each node can tell. It keeps the digests of those that it has started with, the last one last.
const (
	passedFile = "passed-exclusions.json"
	mostPassed = 1000
)

// readJSON reports whether a file in the node's directory was there and sound.
func (s *Service) readJSON(file string, v any) bool {
	f, err := s.cfg.FS.Open(s.cfg.FS.PathJoin(s.cfg.Dir, file))
	return err == nil && errors.Join(json.NewDecoder(f).Decode(v), f.Close()) == nil
}

// passedLists also returns where the node's list is among them, or -1.
func (s *Service) passedLists() (digests []string, own int) {
	s.readJSON(passedFile, &digests)
	return digests, slices.Index(digests, Taken(s.cfg.Exclusions, "").Name)
}

// isBack reports whether the node has had its list before, and another since.
func (s *Service) isBack() bool {
	digests, own := s.passedLists()
	return own >= 0 && own < len(digests)-1
}

// notePassed does not keep a node from starting on a full disk.
func (s *Service) notePassed() {
	digests, own := s.passedLists()
	if own >= 0 && own == len(digests)-1 || len(digests)+s.cfg.Exclusions.Len() == 0 || s.cfg.Cluster.Replicas().Health().DiskFull {
		return
	} else if own >= 0 {
		digests = slices.Delete(digests, own, own+1)
	}
	digests = append(digests[max(0, len(digests)+1-mostPassed):], Taken(s.cfg.Exclusions, "").Name)
	if err := replica.WriteJSON(s.cfg.FS, s.cfg.Dir, passedFile, digests); err != nil {
		s.cfg.Logger.Warn("the node cannot note its list of exclusions", "err", err)
	}
}

// tookInFormat6 reports whether the fifth release last ran this node with the same list. Below version 6 it left no mark of a list with dates.
func (s *Service) tookInFormat6() bool {
	var last struct {
		Cluster string           `json:"cluster"`
		List    query.Exclusions `json:"list"`
	}
	return s.readJSON("taken-exclusions.json", &last) && last.Cluster == s.cfg.Cluster.ID() &&
		Taken(last.List, "") == Taken(s.cfg.Exclusions.OnlyExclusions(), "")
}
