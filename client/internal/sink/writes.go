package sink

import (
	"time"

	"github.com/larkfeed/atmirror/client"
)

// Write is what a run of changes does to one record.
type Write struct {
	Change      *client.Change // that of Last
	First, Last *client.Op
}

// Arrival returns when the mirror took a change in, or else the present.
func Arrival(c *client.Change) time.Time {
	if c.TimeUS == 0 {
		return time.Now()
	}
	return time.UnixMicro(c.TimeUS)
}

func empties(c *client.Change) bool {
	return (c.Kind == "replace" || c.Kind == "purge") && !c.Continues
}

// NetWrites returns what is left to write once the repos that are [Repo.Emptied] have lost their records.
func NetWrites(changes []client.Change) []Write {
	lastEmptied, turns, ops := map[string]int{}, map[string]int{}, 0
	for at := range changes {
		c := &changes[at]
		if ops += len(c.Ops); empties(c) {
			lastEmptied[c.DID] = at
		}
		if at == 0 || !c.Continues {
			turns[c.DID]++
		}
	}
	index, writes := map[[2]string]int{}, make([]Write, 0, ops)
	for at := range changes {
		c := &changes[at]
		if at < lastEmptied[c.DID] || c.Kind == "purge" {
			continue
		}
		// A snapshot has each path once, so a first load needs no index.
		alone := c.Kind == "snapshot" && turns[c.DID] == 1
		for i := range c.Ops {
			op := &c.Ops[i]
			if !alone {
				if at, ok := index[[2]string{c.DID, op.Path}]; ok {
					writes[at].Change, writes[at].Last = c, op
					continue
				}
				index[[2]string{c.DID, op.Path}] = len(writes)
			}
			writes = append(writes, Write{c, op, op})
		}
	}
	return writes
}

// Repo is what a run of changes does to one repo.
type Repo struct {
	Last *client.Change
	// Emptied says that the records which it had before must go.
	Emptied bool
	// HasIdentity says that the changes tell its Handle and Host.
	HasIdentity  bool
	Handle, Host string
}

// NetRepos returns each repo of the changes once.
func NetRepos(changes []client.Change) (repos []Repo) {
	index := map[string]int{}
	for i := range changes {
		c := &changes[i]
		at, ok := index[c.DID]
		if !ok {
			at, index[c.DID] = len(repos), len(repos)
			repos = append(repos, Repo{})
		}
		r := &repos[at]
		r.Last, r.Emptied = c, r.Emptied || empties(c)
		if c.Kind != "commit" || c.Since == "" {
			r.HasIdentity, r.Handle, r.Host = true, c.Handle, c.Host
		}
		if c.Kind == "purge" {
			r.Handle = "" // One that was logged in format 1 has the last handle.
		}
	}
	return repos
}
