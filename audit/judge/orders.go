package judge

import (
	"slices"
	"time"

	"github.com/larkfeed/atmirror/audit/record"
	"github.com/larkfeed/atmirror/sim"
)

// purgeTime is how long consumers get to read the purge of an erased account.
const purgeTime = 30 * time.Second

// renumberTime leaves room for a failover after that.
const renumberTime = purgeTime + 10*time.Second

// checkOrders demands that the operator's orders are taken, and that a consumer which starts from nothing after one is
// sent none of the account's records while it stands. findHidden has the reads held to the order.
func (j *judge) checkOrders() {
	for _, repo := range j.rec.Repos {
		if order := repo.Order; order != nil && max(order.Given.End, order.Undone.End) == never {
			j.violate(Disobeyed, order.Given.Start, "no node took the order for %s", repo.DID)
		}
	}
	for _, feed := range j.rec.Feeds {
		began := never
		for conn, changes := range feed.ByConn() {
			if conn.Fresh || began == never {
				began = conn.At
			}
			for _, change := range changes {
				repo := &j.rec.Repos[change.Repo]
				if repo.Order != nil && repo.Order.Given.End < began && change.At < repo.Hidden.To && !change.Notice && change.Rev != record.Gone {
					j.violate(Disobeyed, change.At, "%s, which began after the order, is sent %s", feed.Name, repo.DID)
				}
			}
		}
	}
}

// checkLists holds the lists of exclusions and the identities to the orders. An order must show from its reply until the
// first try to undo it, and may show from its own first try until the reply to that. A restore can bring back one that was undone.
func (j *judge) checkLists(unrestored *epoch) {
	var ordered []int32
	for r, repo := range j.rec.Repos {
		if repo.Order != nil {
			ordered = append(ordered, int32(r))
		}
	}
	for _, list := range j.rec.Lists {
		j.Checked["lists of accounts"]++
		for _, r := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(ordered, list.Repos)))) {
			repo := &j.rec.Repos[r]
			var must, may bool
			if order := repo.Order; order != nil && order.Erase == (list.Kind != record.Blocked) {
				must = order.Given.End < list.Start && (order.Stands() || list.End < order.Undone.Start)
				may = order.Given.Start <= list.End && (order.Stands() || list.Start <= order.Undone.End || !unrestored.holds(list.End))
			}
			has := slices.Contains(list.Repos, r)
			wrong := has && !may || !has && must
			if list.Kind == record.Identified {
				wrong = has && must
			}
			if wrong {
				j.violate(Disobeyed, list.End, "%s: %s is among the %s: %t", j.rec.Nodes[list.Node], repo.DID, list.Kind, has)
			}
		}
	}
}

// missedPurge reports whether a consumer still held an account at t that had been erased over purgeTime before.
// It is then documented to lapse.
func (j *judge) missedPurge(held []sim.Rev, t record.Time) bool {
	for r, repo := range j.rec.Repos {
		if order := repo.Order; order != nil && order.Erase && t.Sub(order.Given.Start) > purgeTime && held[r] != 0 && held[r] != record.Gone {
			return true
		}
	}
	return false
}

// mayRenumber reports whether an erasure explains why an event that came at one time comes again under a new id.
// The client acks at once, so only recent events come again, and only until the purge has left the log.
func (j *judge) mayRenumber(before, again record.Time) bool {
	return again.Sub(before) <= renumberTime && slices.ContainsFunc(j.rec.Repos, func(repo record.Repo) bool {
		order := repo.Order
		return order != nil && order.Erase && order.Given.Start < again && again.Sub(order.Given.End) <= renumberTime
	})
}
