package sim

import (
	"cmp"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"
)

// These are the account actions. Those that are given an account are called with it locked.

// createAccounts opens accounts with the events of the reference PDS, and writes a little to each.
func (n *Network) createAccounts(f *fault) error {
	for range f.count() {
		var listener net.Listener
		if f.Kind == "create-web" {
			// A did:web may have a port only on localhost, and has no path, so each needs a listener.
			var err error
			if listener, err = n.cfg.Listen("127.0.0.1:0"); err != nil {
				return fmt.Errorf("fault %s: %w", f.Kind, err)
			}
		}
		hosts := n.pickHosts(f)
		h := hosts[f.intn(len(hosts))]
		a := n.addLockedAccount(h, listener)
		a.counterRevs = f.Kind == "create-counter-revs"
		h.admit(a.index)

		route := n.routeOf(a, f)
		n.announceIdentity(a, route)
		route.send(accountFrame(a.did, StatusActive))
		for i, choose := range []plan{planProfile, planPost, planOps(5)} {
			d := n.draft(a, time.Now(), choose)
			n.accept(a, d, EventCommit, route.loss.name())
			if route.send(d.message.frame()); i == 0 {
				route.send(syncFrame(a.did, d.message.rev, d.head.block))
			}
			drafts.Put(d)
		}
		a.mu.Unlock()
		f.fire(a.index)
	}
	return nil
}

// addLockedAccount returns a new account, locked so that nobody sees it before its first commit.
func (n *Network) addLockedAccount(h *Host, web net.Listener) *account {
	a := &account{standing: standing{status: StatusActive, identity: identity{host: h.Index}}}
	a.mu.Lock()
	n.mu.Lock()
	a.index = len(n.accounts) + len(n.created)
	a.did, a.base, a.key = n.plcDID(a.index), n.world.Base(a.index), n.key(a.index, 0)
	a.head.tree = a.base.Tree()
	if web != nil {
		a.did = "did:web:localhost%3A" + strconv.Itoa(web.Addr().(*net.TCPAddr).Port)
		n.webDIDs[a.did] = a.index
	}
	n.created = append(n.created, a)
	n.mu.Unlock()
	if web != nil {
		n.serve(web, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if s := n.standing(a.index); r.URL.Path == "/.well-known/did.json" && !s.tombstoned {
				writeJSON(w, http.StatusOK, n.document(a.index, s.identity))
			} else {
				http.NotFound(w, r)
			}
		}), nil)
	}
	return a
}

// announceIdentity publishes the account's identity in the directory, and hints at it on the stream.
func (n *Network) announceIdentity(a *account, route route) {
	n.directory.update(a)
	a.record(EventIdentity, a.rev, time.Now(), nil, labels{a.status, route.loss.name()})
	route.send(identityFrame(a.did, n.handle(a.index, a.identity)))
}

func (n *Network) announceStatus(a *account, route route, status string) {
	a.status = status
	a.record(EventStatus, a.rev, time.Now(), nil, labels{status, route.loss.name()})
	route.send(accountFrame(a.did, status))
}

// announceSync makes a new revision that only a #sync tells of.
func (n *Network) announceSync(a *account, route route, choose plan, damage string) {
	d := n.draft(a, time.Now(), choose)
	defer drafts.Put(d)
	n.accept(a, d, EventSync, cmp.Or(damage, route.loss.name()))
	route.send(syncFrame(a.did, d.message.rev, d.head.block))
}

// undoLocked runs a step with the account locked, when the fault's For has passed.
func (n *Network) undoLocked(f *fault, a *account, step func()) {
	n.undo(f, func() { a.locked(step) })
}

func setStatus(status string) func(*Network, *fault, *account) {
	return func(n *Network, f *fault, a *account) {
		defer f.fire(a.index)
		if status == StatusActive {
			n.activate(f, a)
			return
		}
		route := n.routeOf(a, f)
		n.announceStatus(a, route, status)
		switch f.Kind {
		case "delete":
			n.directory.keepBusy(n.ctx) // At a silent directory a purge takes five minutes.
		case "tombstone":
			a.tombstoned = true
			n.announceIdentity(a, route)
		}
		n.undoLocked(f, a, func() { n.activate(f, a) })
	}
}

// activate brings an account back with the records and the revision that it had, as the reference PDS announces it.
func (n *Network) activate(f *fault, a *account) {
	route := n.routeOf(a, f)
	if a.tombstoned {
		a.tombstoned = false
		n.announceIdentity(a, route)
	}
	n.announceStatus(a, route, StatusActive)
	route.send(identityFrame(a.did, n.handle(a.index, a.identity)), syncFrame(a.did, a.rev.String(), a.head.block))
}

func (n *Network) changeHandle(f *fault, a *account) {
	if f.Kind == "change-handle" {
		a.handleNumber++
	}
	n.announceIdentity(a, n.routeOf(a, f))
	f.fire(a.index)
}

func (n *Network) changeKey(a *account, number int) {
	a.retired = &retiredKey{a.key, a.keepHead()}
	a.keyNumber = number
	a.key = n.keyOf(a.index, a.identity)
}

func (n *Network) rotateKey(f *fault, a *account) {
	route, number := n.routeOf(a, f), a.keyNumber+1
	if f.Kind == "rotate-back" && a.keyNumber > 0 {
		number = a.keyNumber - 1
	}
	n.changeKey(a, number)
	n.announceIdentity(a, route)
	n.announceSync(a, route, planOps(0), "")
	if f.Kind == "retired-key" {
		// Even a silent rotation lets the forgery through.
		d := n.rivalDraft(a, time.Now())
		defer drafts.Put(d)
		d.sign(&a.retired.key)
		n.route(a).send(d.message.frame())
	}
	f.fire(a.index)
}

// forgeRetired sends a commit under the account's previous key, if it has had one. It follows the
// last revision that the key signed, so it fits a mirror that has not moved on.
func (n *Network) forgeRetired(f *fault, a *account) {
	if a.retired == nil {
		return
	}
	n.route(a).send(n.retiredFrame(a))
	f.fire(a.index)
}

func (n *Network) retiredFrame(a *account) frame {
	head, rev := a.keepHead(), a.rev
	a.head, a.rev = a.retired.head, a.retired.head.rev
	d := n.rivalDraft(a, time.Now())
	defer drafts.Put(d)
	a.head, a.rev = head, rev
	d.sign(&a.retired.key)
	return d.message.frame()
}

const defaultFirstWrite = Duration(time.Second)

// migrate moves an account as the reference PDS does. The new host keeps the old commit, signed by the old
// key, but files it under a fresh revision, until the first write.
func (n *Network) migrate(f *fault, a *account) {
	disowned := new(atomic.Bool)
	if a.former != nil {
		disowned = a.former.disowned
	}
	a.former = &formerHost{disowned: disowned, host: a.host, status: StatusDeactivated, head: a.keepHead()}
	if f.Kind == "migrate-stay-active" {
		a.former.status = StatusActive
	}
	a.host = (a.host + 1 + f.intn(len(n.hosts)-1)) % len(n.hosts)
	for n.hosts[a.host].dead() {
		a.host = (a.host + 1) % len(n.hosts)
	}
	n.hosts[a.host].admit(a.index)
	n.changeKey(a, a.keyNumber+1)
	a.listedRev, a.unverifiable = a.nextRev(time.Now()).String(), f.Kind

	route := n.routeOf(a, f)
	n.directory.update(a)
	a.record(EventIdentity, a.rev, time.Now(), nil, labels{a.status, route.loss.name()})
	route.send(accountFrame(a.did, a.status), identityFrame(a.did, n.handle(a.index, a.identity)),
		syncFrame(a.did, a.listedRev, a.head.block))
	f.fire(a.index)
	n.later(f, cmp.Or(f.For, defaultFirstWrite).D(), func() {
		a.locked(func() {
			switch {
			case a.unverifiable != f.Kind || !a.writable():
			case f.Silent:
				n.commitAs(a, time.Now(), "drop", nil)
			default:
				n.write(a)
			}
		})
	})
}

func (n *Network) syncFault(f *fault, a *account) {
	if f.Kind == "sync-reset" {
		n.announceSync(a, n.routeOf(a, f), planEach, f.Kind)
	} else {
		n.announceSync(a, n.routeOf(a, f), planOps(0), "")
	}
	f.fire(a.index)
}

// rewrite creates, updates and deletes Count records in all, in one revision that only a #sync tells of.
func (n *Network) rewrite(f *fault, a *account) {
	n.announceSync(a, n.routeOf(a, f), func(a *account, d *draft, at time.Time) {
		for len(d.ops) < f.count() {
			planEach(a, d, at)
		}
		d.ops = d.ops[:f.count()]
	}, f.Kind)
	f.fire(a.index)
}

// freeze keeps an account from committing for the fault's For, and then has it commit.
func (n *Network) freeze(f *fault, a *account) {
	a.frozen++
	a.unverifiable = f.Kind
	f.fire(a.index)
	n.undoLocked(f, a, func() {
		if a.frozen--; a.writable() {
			// It is sound, but follows a revision that a mirror does not hold.
			d := n.draft(a, time.Now(), planUsual)
			defer drafts.Put(d)
			n.accept(a, d, EventCommit, f.Kind)
			n.route(a).send(d.message.frame())
		}
	})
}

// rollback announces two commits, and then returns to the state before them, as a host restored from a backup does.
func (n *Network) rollback(f *fault, a *account) {
	earlier, ops := a.keepHead(), len(a.ops)
	n.commitAs(a, time.Now(), "", planEach)
	n.write(a)
	since := a.rev
	a.setHead(earlier)
	a.record(EventRollback, since, time.Now(), invert(netOps(a.ops[ops:])), labels{a.status, f.Kind})
	n.routeOf(a, f).send(syncFrame(a.did, a.rev.String(), a.head.block))
	n.freeze(f, a)
}

// spoilHead makes a commit that nobody may accept, and has the host serve it too.
func (n *Network) spoilHead(f *fault, a *account) {
	d := n.draft(a, time.Now(), planPost)
	defer drafts.Put(d)
	if f.Kind == "short-rev" {
		d.message.rev = d.message.rev[:12]
		d.sign(&a.key)
	} else {
		d.sign(new(n.key(a.index, -1)))
	}
	n.accept(a, d, EventCommit, f.Kind)
	a.listedRev = d.message.rev
	n.routeOf(a, f).send(d.message.frame())
	n.freeze(f, a)
}

// listWrongRev has the host claim a revision above its export's, until the next commit.
func (n *Network) listWrongRev(f *fault, a *account) {
	a.listedRev = a.nextRev(time.Now()).String()
	f.fire(a.index)
}

func (n *Network) spreadRumor(f *fault, a *account, status string) {
	a.record(EventRumor, a.rev, time.Now(), nil, labels{status, f.Kind})
	n.route(a).fromRelay().send(accountFrame(a.did, status))
	f.fire(a.index)
}

// replayDelete sends the deletion of an account that is alive, as a replayed window of the stream can.
func (n *Network) replayDelete(f *fault, a *account) { n.spreadRumor(f, a, StatusDeleted) }

// relayInactive has the relay believe an active account inactive, and drop its commits.
func (n *Network) relayInactive(f *fault, a *account) {
	n.spreadRumor(f, a, StatusDeactivated)
	a.muted = f
	if a.writable() {
		n.write(a)
	}
	n.undoLocked(f, a, func() { a.muted = nil })
}
