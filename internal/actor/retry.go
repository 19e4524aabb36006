package actor

import "time"

// When a repo is fetched next. Each fetch and each failure doubles the wait, and
// evidence that the host has something new cuts it short.

const (
	// ReorderGrace lets a commit that is merely late close a gap.
	ReorderGrace = 500 * time.Millisecond
	// RetryCap bounds a wait when there is reason to expect success, and keeps
	// convergence within ten minutes.
	RetryCap = 4 * time.Minute
	// GiveUpCap bounds a wait when the same request will probably fail again.
	GiveUpCap = 6 * time.Hour

	// An export that is broken, or older than its host says, is tried within RetryCap
	// for so long. Then the wait doubles again.
	brokenPatience = 15 * time.Minute
	latePatience   = time.Hour

	// A download that is of no use waits up to restPerDownload times as long as it took, if that is over maxQuiet.
	// Such a one is too slow to meet the ten minutes in any case.
	restPerDownload = 4

	// While downloads of a repo have only lately been of no use, the wait is at most their age over retriesPerAge,
	// though that need not be under quickRetry, and the host sends no more than retryBytesPerSecond for them.
	quickRetry          = 15 * time.Second
	retriesPerAge       = 8
	retryBytesPerSecond = 64 << 10

	// A repo that has made no commit for firstQuiet is fetched whatever its backoff.
	// That doubles, up to maxQuiet, each time that such a fetch fails too.
	firstQuiet = 20 * time.Second
	maxQuiet   = 2 * RetryCap

	// maxStrikes is enough doublings to reach any limit.
	maxStrikes = 16
	// After quickStrikes, a fruitless download counts twice.
	quickStrikes = 2
)

// backoff doubles from one second.
func backoff(n uint8, limit time.Duration) time.Duration { return min(time.Second<<n, limit) }

func more(n uint8) uint8 { return min(n+1, maxStrikes) }

func (r *Repo) strike(w World) {
	r.FetchedAt, r.Strikes = w.Now, more(r.Strikes)
}

// FetchFailed schedules the next attempt. Failures that may pass are retried
// within RetryCap; the others ever more rarely, until new evidence arrives.
func (r *Repo) FetchFailed(w World, err error, transient bool) {
	limit := GiveUpCap
	if transient {
		limit = RetryCap
	}
	r.Forced = r.Forced && transient // An operator's order stands until the host has had its say.
	r.rest(w, err, backoff(r.Strikes, limit))
}

// ExportBroken takes a download that was cut short, garbled or incomplete. That
// usually passes, but some exports are so for good.
func (r *Repo) ExportBroken(w World, err error) { r.fruitless(w, err, brokenPatience) }

// Wasted follows a failure that the host may mend with no sign. took is how long it was sending.
func (r *Repo) Wasted(w World, took time.Duration) {
	r.retryBy(w.Now.Add(max(maxQuiet, restPerDownload*took)))
}

// RetryIfCheap follows a download of so many bytes that was broken or late. By doubling alone, ten minutes
// have room for three tries, and a host that spoils some of its downloads would spoil them all for some repos.
func (r *Repo) RetryIfCheap(w World, bytes int64) {
	age := time.Duration(w.Now-r.FailingSince) * time.Millisecond
	wait := max(quickRetry, age/retriesPerAge, time.Duration(bytes/retryBytesPerSecond)*time.Second)
	if r.FailingSince != 0 && wait < RetryCap {
		r.retryBy(w.Now.Add(wait))
	}
}

// RetrySoon caps a wait that an earlier release has set.
func (r *Repo) RetrySoon(w World) { r.retryBy(w.Now.Add(RetryCap)) }

func (r *Repo) retryBy(t Time) { r.FetchAt, r.RestUntil = min(r.FetchAt, t), min(r.RestUntil, t) }

func (r *Repo) fruitless(w World, err error, patience time.Duration) {
	if r.FailingSince == 0 || r.Strikes == 0 {
		r.FailingSince = w.Now
	}
	lasted := time.Duration(w.Now-r.FailingSince) * time.Millisecond
	r.rest(w, err, backoff(r.Strikes, min(max(RetryCap, lasted-patience), GiveUpCap)))
	if r.Strikes > quickStrikes {
		r.Strikes = more(r.Strikes)
	}
}

func (r *Repo) rest(w World, err error, wait time.Duration) {
	if r.Strikes == 0 {
		r.Relapses = 0
	} else if w.Now < r.RestUntil {
		r.Relapses = more(r.Relapses)
	}
	r.FetchAt = w.Now.Add(wait)
	if r.Seeded {
		r.Unseed(w)
	}
	r.RestUntil = r.FetchAt
	r.strike(w)
	r.explain(err.Error())
}

func (s *State) endFailures() { s.FailingSince, s.RestUntil, s.Relapses = 0, 0, 0 }

// fallBehind schedules a fetch on evidence that we lack a revision.
func (r *Repo) fallBehind(w World, why string) {
	if !r.outOfStep() {
		r.FetchAt = min(r.nextFetch(w), r.quietAt(w))
	}
	if r.Seen > max(r.Rev, r.Tried) {
		r.Tried = r.Seen
		r.retryOnceQuiet(w)
	}
	if !r.Behind && !r.Damaged {
		r.explain(why)
		r.Review = r.Review || r.Inbox > 0 // What is missing may have been waiting there for the key.
	}
	r.Behind = true
}

// retryOnceQuiet takes a commit that the stream has brought during a backoff. A repo
// that keeps committing sits the backoff out, and one that stops is fetched soon after.
func (r *Repo) retryOnceQuiet(w World) {
	if r.Strikes > 0 && r.FetchAt != 0 && !r.Damaged {
		r.FetchAt = min(max(r.FetchAt, r.RestUntil, r.spacedAt()), r.quietAt(w))
	}
}

// retrySooner cuts a long backoff short, since the host has something new.
func (r *Repo) retrySooner(w World) {
	if r.Strikes > 0 && !r.Damaged {
		r.FetchAt = min(r.FetchAt, r.nextFetch(w))
	}
}

func (r *Repo) nextFetch(w World) Time { return max(w.Now.Add(ReorderGrace), r.spacedAt()) }

// spacedAt is the end of the backoff that recent fetches have earned.
func (s *State) spacedAt() Time {
	if s.Strikes == 0 {
		return 0
	}
	return s.FetchedAt.Add(backoff(s.Strikes-1, RetryCap))
}

func (s *State) quietAt(w World) Time { return w.Now.Add(min(firstQuiet<<s.Relapses, maxQuiet)) }
