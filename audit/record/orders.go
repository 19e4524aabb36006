package record

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/sim"
)

const (
	orderTimeout = 3 * time.Second // before the next node is asked
	unhideTurns  = 4
)

// orders are given in turn. An account that is not shown again ends hidden, so that the final counts must be exact without it.
var orders = []struct{ erase, busy, unhide bool }{{unhide: true}, {erase: true}, {}, {unhide: true}, {unhide: true}, {erase: true, busy: true}, {}, {unhide: true}}

// claim reserves an account for one action or order, and reports whether it was free.
func (r *recorder) claim(repo int) bool {
	_, taken := r.claimed.LoadOrStore(repo, true)
	return !taken
}

// giveOrders acts as the operator until traffic ends: it erases, hides and unhides accounts that the mirror holds.
// After a restore it repeats each unhide, as docs/guides/erasure.md asks.
func (r *recorder) giveOrders(ctx, traffic context.Context, heads *consumer) {
	random, active := rand.New(rand.NewPCG(r.rec.Seed, 1)), r.net.Active()
	pick := func(busy bool) (int, bool) {
		for range 1000 {
			repo := random.IntN(r.net.NumRepos())
			if busy { // from the quieter half, so that the load stays as it is
				repo = active[len(active)/2+random.IntN(len(active)-len(active)/2)].Index
			}
			isBusy := slices.ContainsFunc(active, func(a sim.Repo) bool { return a.Index == repo })
			if isBusy == busy && heads.held[repo].rev.Load() != 0 && r.claim(repo) {
				return repo, true
			}
		}
		return 0, false
	}
	due := map[int]int{}
	var restores int32
	for turn := 0; sleep(traffic, r.cfg.OrderPause); turn++ {
		if repo, ok := due[turn]; ok {
			r.orders[repo].Undone, _ = r.order(ctx, "unhide", repo)
		}
		if n := r.restores.Load(); n > restores {
			restores = n
			for repo, order := range r.orders {
				if !order.Stands() {
					r.order(ctx, "unhide", repo)
				}
			}
		}
		if r.cfg.OrdersFor > 0 && now().Sub(r.rec.Began) > r.cfg.OrdersFor {
			continue
		}
		next, verb := orders[turn%len(orders)], "hide"
		if next.erase {
			verb = "erase"
		}
		repo, ok := pick(next.busy)
		if !ok {
			continue
		}
		watched := lastPost(r.net.Repo(repo))
		r.note(func(*Record) { r.ordered = append(r.ordered, watched) })
		given, certain := r.order(ctx, verb, repo)
		r.orders[repo] = &Order{Erase: next.erase, Given: given}
		if next.unhide && certain {
			due[turn+unhideTurns] = repo
		}
	}
}

// order asks one node after another until one agrees, or the mirror's time to settle is up. The Call spans all the
// tries, and ends Never if none succeeded. certain is false if a try timed out, and so may still take effect later.
func (r *recorder) order(ctx context.Context, verb string, repo int) (call Call, certain bool) {
	body, _ := json.Marshal(map[string][]string{"dids": {r.net.Repo(repo).DID()}}) // strings cannot fail
	call, certain = Call{Node: repo, Start: now(), End: Never}, true
	for ; now().Sub(call.Start) < r.cfg.Settle && sleep(ctx, 20*time.Millisecond); call.Node++ {
		call.Node %= len(r.cfg.Nodes)
		try, ok := r.call(ctx, call.Node, func() error {
			ctx, cancel := context.WithTimeout(ctx, orderTimeout)
			defer cancel()
			_, err := r.send(ctx, call.Node, http.MethodPost, "/v1/repos/"+verb, body)
			certain = certain && ctx.Err() == nil
			return err
		})
		if ok {
			call.End = try.End
			break
		}
	}
	return call, certain
}

// readExclusions records whom a node lists as erased and as hidden.
func (r *recorder) readExclusions(ctx context.Context, node int) {
	var erased, blocked []int32
	call, ok := r.call(ctx, node, func() error {
		for cursor := ""; ; {
			var page struct {
				Erased, Blocked []string
				Cursor          string
			}
			if err := r.sendJSON(ctx, node, http.MethodGet, "/v1/exclusions?cursor="+url.QueryEscape(cursor), nil, &page); err != nil {
				return err
			}
			if err := errors.Join(r.appendRepos(&erased, page.Erased...), r.appendRepos(&blocked, page.Blocked...)); err != nil || page.Cursor == "" {
				return err
			}
			cursor = page.Cursor
		}
	})
	if ok {
		r.note(func(rec *Record) {
			rec.Lists = append(rec.Lists, List{call, Erased, erased}, List{call, Blocked, blocked})
		})
	}
}

// readOrderedIdentities records which of the accounts that were erased or hidden a node still has a key for.
func (r *recorder) readOrderedIdentities(ctx context.Context, node int) {
	var dids []string
	r.note(func(*Record) {
		for _, p := range r.ordered[max(len(r.ordered)-watchedAccounts, 0):] {
			dids = append(dids, r.net.Repo(int(p.at.Repo)).DID())
		}
	})
	if len(dids) == 0 {
		return
	}
	var identified []int32
	call, ok := r.call(ctx, node, func() error {
		ids, err := r.identities(ctx, node, dids)
		for _, id := range ids {
			if id.Key != "" {
				err = errors.Join(err, r.appendRepos(&identified, id.DID))
			}
		}
		return err
	})
	if ok {
		r.note(func(rec *Record) { rec.Lists = append(rec.Lists, List{call, Identified, identified}) })
	}
}

func (r *recorder) appendRepos(repos *[]int32, dids ...string) error {
	for _, did := range dids {
		repo, known := r.net.Lookup(did)
		if !known {
			return malformed("%s is not in the network", did)
		}
		*repos = append(*repos, int32(repo.Index))
	}
	return nil
}

// excluded reports whether the account ends erased or hidden by the operator.
func (r *recorder) excluded(repo int) bool { return r.orders[repo].Stands() }

// obey adds the operator's order to the truth. An erased account has no revision that was made after the reply.
func (r *Repo) obey(order *Order) {
	r.Order, r.Acted = order, true
	r.Hidden = Span{order.Given.Start, Never, sim.StatusTakendown}
	if order.Erase {
		r.Hidden.Status = sim.StatusDeleted
		r.Revs = slices.DeleteFunc(r.Revs, func(rev Revision) bool { return rev.At > order.Given.End })
		r.Revs = append(r.Revs, Revision{Rev: Gone, At: order.Given.Start, Damaged: true})
	} else if !order.Stands() {
		r.Hidden.To = order.Undone.Start
	}
}
