package actor

import "time"

// An answer to a lookup can come before the held identity. Either its server is behind, or the directory
// has removed an operation, or a DID without a log has returned to an old key. The answer is the same
// in each case, so once maxLag has passed two others are heard:
//
//   - The export, which either still has the held operation or does not.
//   - If that cannot say, the host that the answer names, by the key of its newest commit.

// longLag is how long after a change an answer may go back with only an older commit to bear it out.
const longLag = time.Hour

// isContested reports whether an answer is out of order for longer than a replica's lag explains.
func (r *Repo) isContested(w World, a *Answer) bool {
	return !recent(w, r.ChangedAt) && !r.isLater(w, a)
}

// SoughtInExport returns the operation that the export must be asked about before an answer is taken, if any.
func (r *Repo) SoughtInExport(w World, a *Answer) (Operation, bool) {
	op := Operation{Identity: r.held(), Made: r.OperatedAt}
	if r.isContested(w, a) {
		op.Handle = "" // It may be from a later document.
		return op, r.isDated()
	}
	return op, r.isDated() && r.hasOlderHandle(a) && !r.Gone() && !recent(w, r.OperatedAt+w.Ahead)
}

// Witness returns the host whose newest commit must be read after that, if any.
func (r *Repo) Witness(w World, a *Answer) (host string) {
	if r.isContested(w, a) && a.isUsable() && !r.exportSettles(a) {
		return a.Host
	}
	return ""
}

func (r *Repo) exportSettles(a *Answer) bool {
	return r.goesBack(a) && (a.Export == ExportHas || a.Export == ExportLacks)
}

// orderOfAnswer is the table in docs/internals/identities.md, "An answer that goes back".
func (r *Repo) orderOfAnswer(w World, a *Answer) order {
	if r.isLater(w, a) {
		return later
	}
	// Had the DID returned to these values, a log or the export would show that as an operation.
	returnWouldShow := a.made() != 0 || r.followed(w) && r.Origin != FromDocument
	switch {
	case recent(w, r.ChangedAt):
		return r.overruleIf(w, a, returnWouldShow && r.Origin != FromDocument)
	case r.exportSettles(a) && a.Export == ExportLacks:
		return later
	case r.exportSettles(a), !a.isUsable() && r.goesBack(a) && (returnWouldShow || a.LogFailed):
		return r.overruleIf(w, a, true)
	case !a.isUsable():
		return later // No host can bear it out, and it gives no key to a thief.
	case a.Head == nil && !a.Refused:
		exportWillSay := a.Host != r.Host && w.exportHasFailed()
		return r.overruleIf(w, a, returnWouldShow && !exportWillSay)
	}
	switch order := r.orderByWitness(w, a); {
	case order == earlier:
		return r.overruleIf(w, a, true)
	case r.witnessDecides(w, a):
		return order
	case r.goesBack(a) && r.copyLacks(a.Key):
		return rivalled
	}
	return unordered
}

// overruleIf goes on with the held identity if the answer is refuted, unless that identity is itself in question.
// A did:web's always is, since only its document spoke for it.
func (r *Repo) overruleIf(w World, a *Answer, refuted bool) order {
	unconfirmedTombstone := r.Tombstoned && r.Key != "" && a.Export != ExportHas
	if refuted && r.goesBack(a) && !r.isWeb() && !r.mayMissLater(w, a) && !unconfirmedTombstone {
		return earlier
	}
	return unordered
}

// orderByWitness is what follows if the witness is honest.
func (r *Repo) orderByWitness(w World, a *Answer) order {
	head := a.Head
	switch {
	case head == nil && r.isWeb() && r.copyLacks(a.Key):
		return rivalled
	case head == nil:
		return earlier
	case string(head.Block) == r.Commit && a.Host != r.Host && !r.HasLeft(a.Host) && !r.goesBack(a):
		return later // An idle account has taken its last commit to a new host.
	}
	signed := head.DID == r.DID && head.Verify(a.Key) == nil
	switch {
	case signed && r.isFromAfterChange(w, a):
		return later
	case (signed || r.isWeb()) && r.isDisavowedBy(*head, a.Key):
		return rivalled
	case signed:
		return unordered
	}
	return earlier
}

// isFromAfterChange reports whether the witness's commit shows its key in use since the held identity came.
// A host need not sign anew when the key changes, so after longLag an older one will do.
func (r *Repo) isFromAfterChange(w World, a *Answer) bool {
	rev := a.Head.Rev
	switch {
	case rev > r.Rev, rev == r.Rev && r.Tombstoned:
		return true
	case r.ChangedAt != 0 && At(rev.Time())+w.Ahead > r.ChangedAt.Add(dateMargin):
		return true
	}
	return (rev == r.Rev || a.Host == r.Host) && r.ChangedAt.Add(longLag) <= w.Now
}

// witnessDecides reports whether its word is enough. A host that the account has left can go on signing with the key that it had.
func (r *Repo) witnessDecides(w World, a *Answer) bool {
	neverExported := w.VouchedUntil == 0 || r.OperatedAt == 0 && r.DirectorySeq == 0
	disowned := r.Said != "" && r.Said != Desynchronized && r.Takedowns == "" && !r.Tombstoned
	unrivalled := r.Host == "" && a.Key == r.Key // It has the DID's present key, and no other host is named.
	return a.Host == r.Host || unrivalled || disowned && (!r.goesBack(a) || neverExported && !r.Check) || r.nothingBacksHeld(w, a)
}

// nothingBacksHeld reports whether the export, although it has not denied the held identity, has failed to show it when it should.
func (r *Repo) nothingBacksHeld(w World, a *Answer) bool {
	onlyLookupsSpeak := a.Export == ExportUnknown && (w.VouchedUntil == 0 && r.isDated() || w.exportHasFailed() && r.DirectorySeq == 0)
	switch {
	case r.Tombstoned && (onlyLookupsSpeak || r.ChangedAt.Add(longLag) <= w.Now):
		return true // A living account would stay purged, and a wrong guess brings no replaced key back.
	case r.Origin != FromDocument:
		return a.Export == ExportEnds && r.DirectorySeq != 0
	case r.OperatedAt == 0:
		return a.made() == 0 && !a.LogFailed // The DID has nothing but documents.
	}
	return r.followed(w) && r.ChangedAt > w.VouchedFrom.Add(maxLag) && w.ExportedUntil+w.Ahead > r.ChangedAt.Add(dateMargin)
}
