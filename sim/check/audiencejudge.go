package check

// Every answer comes down to claims that some fact had some value: the number of a post's likes, or a one or
// a zero for whether a record, a version of it, or a word in it exists. An edit that the feed had shown before
// the question must be in that value, and one that was not yet due when the answer came must not.

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/repo"
	"github.com/larkfeed/atmirror/sim/wire"
)

// fact is the hash of what is counted.
type fact uint64

func factOf(collection, subject string) fact {
	return fact(xxhash.Sum64String(collection)).with([]byte(subject))
}

func recordFact(account int, key repo.Key) fact {
	return fact(repo.NewRand(uint64(account), uint64(key)))
}

func (f fact) with(detail []byte) fact { return fact(repo.NewRand(uint64(f), xxhash.Sum64(detail))) }

type sighting struct {
	fact   fact
	during moment
	value  int64
}

type postID struct {
	author int
	key    repo.Key
}

// page is the first page of a search for one word, or of a post's likes, for which the word is its URI, or of [postsOf] an account.
type page struct {
	word   string
	during moment
	posts  []postID
	last   bool
}

// course is the true history of a fact.
type course struct {
	start  int64 // before any question
	shifts []shift
}

// shift is what one revision adds. It is due, and then it is seen on the feed.
type shift struct{ due, seen, delta int64 }

// allows reports whether the fact may have had a value.
func (c *course) allows(value int64, during moment) (low, high int64, ok bool) {
	low, high = c.start, c.start
	for _, shift := range c.shifts {
		if shift.seen < during.from {
			low, high = low+shift.delta, high+shift.delta
		} else if shift.due <= during.to {
			low, high = low+min(shift.delta, 0), high+max(shift.delta, 0)
		}
	}
	return low, high, low <= value && value <= high
}

// truth has the courses of what was asked about. Its maps have all their keys before learn is called, but for each word's posts.
type truth struct {
	first    int64 // the time of the first question
	distinct bool  // an account's reactions to one post count once
	facts    map[fact]*course
	byWord   map[string]*postings
	searches map[string][]wordSearch // that were counted, by their word
	liked    map[string][]likedPost  // of the words that were ranked
	active   bool                    // somebody has asked for the active accounts
	locks    [256]sync.Mutex
}

// postings are the posts with a word, as far back as any page has reached.
type postings struct {
	oldest repo.Key
	mu     sync.Mutex
	posts  map[postID]*course
}

// reach is the key above which the page must have every post.
func (p *page) reach() repo.Key {
	if p.last {
		return 0
	} else if len(p.posts) == 0 {
		return math.MaxUint64
	}
	return p.posts[len(p.posts)-1].key
}

func (t *truth) apply(to *course, c shift) {
	if n := len(to.shifts); c.seen < t.first {
		to.start += c.delta
	} else if n > 0 && to.shifts[n-1].due == c.due && to.shifts[n-1].seen == c.seen {
		to.shifts[n-1].delta += c.delta // A record is not absent in the middle of its update.
	} else {
		to.shifts = append(to.shifts, c)
	}
}

func (t *truth) note(f fact, c shift) (asked bool) {
	to, lock := t.facts[f], &t.locks[f%fact(len(t.locks))]
	if to != nil {
		lock.Lock()
		defer lock.Unlock()
		t.apply(to, c)
	}
	return to != nil
}

func (t *truth) notePost(id postID, text []byte, c shift) {
	has := slices.Compact(slices.Sorted(slices.Values(words(text))))
	for _, word := range has {
		t.noteListed(t.byWord[word], id, c)
		t.noteSearches(word, has, c)
	}
}

func (t *truth) noteListed(p *postings, id postID, c shift) {
	if p == nil || id.key < p.oldest {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.posts[id] == nil {
		p.posts[id] = new(course)
	}
	t.apply(p.posts[id], c)
}

// learn takes in one account. Nothing is owed of one that has been hidden at any time.
func (t *truth) learn(account sim.Repo, h held) {
	buf, hidden, reactions := make([]byte, 0, 4<<10), everHidden(account), map[fact]int64{}
	days, size, posts := map[int64]int64{}, sizeFact(account), t.byWord[postsOf(account)]
	t.learnRevisions(account, h)
	for e := range account.Edits {
		c := shift{seen: math.MaxInt64, delta: int64(e.Delta)}
		if !e.At.IsZero() {
			c.due = e.At.UnixNano()
		}
		if arrival, ok := h.arrivalOf(e.Rev); ok && !hidden {
			c.seen = arrival.unixNano
		}
		record := e.Record(buf)
		t.noteDay(days, e.Key, c)
		t.note(size, c)
		if f := recordFact(account.Index, e.Key); t.note(f, c) {
			t.note(f.with(wire.Sum(record.Bytes).Append(nil)), c)
		}
		if collection := e.Key.Collection(); collection == repo.Like || collection == repo.Repost {
			if f := factOf(collection.String(), string(record.Subject)); t.facts[f] != nil {
				if !t.distinct || reactions[f] == 0 || reactions[f]+c.delta == 0 {
					t.note(f, c)
				}
				reactions[f] += c.delta
			}
			if collection == repo.Like {
				t.noteListed(t.byWord[string(record.Subject)], postID{account.Index, e.Key}, c)
			}
		} else if collection == repo.Post && len(t.byWord)+len(t.searches) > 0 {
			t.notePost(postID{account.Index, e.Key}, record.Text, c)
			t.noteListed(posts, postID{account.Index, e.Key}, c)
		}
	}
}

// Judge holds every answer against the truth. The feed must have caught up.
func (a *Audience) Judge(ctx context.Context, final *Final, fig Figures) error {
	a.meanwhile.Wait()
	distinct, err := final.countsAccounts(ctx)
	if err != nil {
		return err
	}
	return a.judgeAll(ctx, distinct, fig)
}

func (a *Audience) judgeAll(ctx context.Context, distinct bool, fig Figures) error {
	t := &truth{first: math.MaxInt64, distinct: distinct, facts: map[fact]*course{}, byWord: map[string]*postings{}}
	t.searches, t.liked = map[string][]wordSearch{}, map[string][]likedPost{}
	for _, u := range a.users {
		fig["claims_judged"] += float64(len(u.sightings) + len(u.pages) + len(u.hitCounts) + len(u.rankings))
		t.expectTotals(u)
		for _, s := range u.sightings {
			if t.first = min(t.first, s.during.from); t.facts[s.fact] == nil {
				t.facts[s.fact] = new(course)
			}
		}
		for _, p := range u.pages {
			if t.first = min(t.first, p.during.from); t.byWord[p.word] == nil {
				t.byWord[p.word] = &postings{oldest: math.MaxUint64, posts: map[postID]*course{}}
			}
			t.byWord[p.word].oldest = min(t.byWord[p.word].oldest, p.reach())
		}
	}
	eachAccount := func(fn func(sim.Repo)) error {
		return each(ctx, a.Net.NumRepos(), func(i int) error {
			if account := a.Net.Repo(i); account.BaseStatus() == sim.StatusActive || len(account.Timeline()) > 0 {
				fn(account)
			}
			return nil
		})
	}
	if len(t.liked) > 0 {
		if err := eachAccount(t.expectLikes); err != nil {
			return err
		}
	}
	if err := eachAccount(func(account sim.Repo) { t.learn(account, a.Feed.view(account.Index)) }); err != nil {
		return err
	}
	t.findLiked(a.Net)
	return each(ctx, len(a.users), func(i int) error { return a.users[i].judge(t) })
}

func (m moment) String() string { return time.Unix(0, m.from).UTC().Format(clock) }

func (u *user) judge(t *truth) error {
	for _, s := range u.sightings {
		if low, high, ok := t.facts[s.fact].allows(s.value, s.during); !ok {
			return fmt.Errorf("%s, read from %s at %s, is %d, and must be from %d to %d", u.nameOf(s.fact), u.node, s.during, s.value, low, high)
		}
	}
	for _, p := range u.pages {
		if err := p.judge(t.byWord[p.word].posts); err != nil {
			return fmt.Errorf("the list for %q from %s at %s: %w", p.word, u.node, p.during, err)
		}
	}
	return u.judgeTotals(t)
}

func (p *page) judge(truth map[postID]*course) error {
	may := func(id postID, value int64) (ok bool) {
		if c := truth[id]; c != nil {
			_, _, ok = c.allows(value, p.during)
		}
		return ok
	}
	for i, id := range p.posts {
		if !may(id, 1) {
			return fmt.Errorf("%s of repo %d is deleted or no match", id.key, id.author)
		} else if i > 0 && id.key > p.posts[i-1].key || slices.Contains(p.posts[:i], id) {
			return fmt.Errorf("%s of repo %d is repeated or out of order", id.key, id.author)
		}
	}
	for id := range truth {
		if id.key > p.reach() && !slices.Contains(p.posts, id) && !may(id, 0) {
			return fmt.Errorf("%s of repo %d is missing", id.key, id.author)
		}
	}
	return nil
}

// nameOf searches for what a fact is the hash of.
func (a *Audience) nameOf(f fact) string {
	for _, uri := range a.topics.posts {
		for _, collection := range []string{likes, reposts} {
			if factOf(collection, uri) == f {
				return "the count of " + collection + " for " + uri
			}
		}
	}
	for i := range a.Net.NumRepos() {
		account := a.Net.Repo(i)
		if revFact(account) == f {
			return "the revision of " + describe(account)
		} else if sizeFact(account) == f {
			return "the number of records in " + describe(account)
		}
		for e := range account.Edits {
			made := e.Record(nil)
			record, cid := recordFact(account.Index, e.Key), wire.Sum(made.Bytes)
			if uri := string(made.Subject); factOf(likes, uri) == f || factOf(reposts, uri) == f {
				return "a count for " + uri
			} else if record == f {
				return fmt.Sprintf("the presence of %s in %s", e.Key, describe(account))
			} else if record.with(cid.Append(nil)) == f {
				return fmt.Sprintf("the presence of %s as %s in %s", e.Key, cidText(cid), describe(account))
			}
		}
	}
	return "the presence of a record with a CID that it never had"
}
