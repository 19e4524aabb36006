// Package handles says which account a handle belongs to: the one that the handle names, in DNS or on
// its site, if that account's DID document claims the handle too.
//
// The mirror holds every account's claim. A handle's word is fetched when somebody asks, and is kept only in
// one node's memory. So nothing is stored, backed up or erased, and no work grows with the number of repos.
package handles

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/hosts/client/guard"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/query"
)

// None stands for the handle of an account that has no verified one.
const None = "handle.invalid"

// Reasons why a handle is unchecked. They leave out what its servers said, since strangers see them.
var (
	ErrNoAnswer = errors.New("the handle's servers give no clear answer just now")
	ErrBusy     = errors.New("the node is looking up as many handles as it may; try again shortly")
)

const (
	lookupTimeout = 5 * time.Second
	// mostLookups bounds those under way, or waiting for sockets.
	mostLookups   = 1024
	keptAnswers   = 100_000
	keptDomains   = 4096
	longestDID    = len("did:web:") + 253 + len("%3A65535")
	askAgainAfter = 10 * time.Second
)

// reservedEndings never resolve in public, and must not be looked up in private.
var reservedEndings = []string{"alt", "arpa", "example", "internal", "invalid", "local", "localhost", "onion"}

// Config is a [Checker]'s settings.
type Config struct {
	Lookup Lookup
	// TrustFor is how long an answer verifies a handle. One that does not is used for ten seconds at most.
	TrustFor time.Duration
	// Rate, if set, bounds the lookups a second. The names under one domain then get half of the sockets, and half of the rate or what is to spare.
	Rate int
	// TestNames admits handles that end in .test.
	TestNames bool
}

// Checker looks handles up within a budget, and remembers their answers.
type Checker struct {
	// Ask takes a question to the checker that owns the handle, by default this one. Set it before any use.
	Ask func(context.Context, Question) (did string, err error)
	// AskMany, if set, takes many questions at once. It has no result for those that are left to Ask.
	AskMany func(context.Context, []Question) map[string]query.Result[string]

	cfg     Config
	ctx     context.Context
	stop    context.CancelFunc
	done    sync.WaitGroup
	sockets *semaphore.Weighted

	mu      sync.Mutex
	answers *simplelru.LRU[[sha256.Size]byte, *answer] // by the handle's hash, so that no erased name stays
	domains *simplelru.LRU[[sha256.Size]byte, *budget]
	all     *budget
}

// Question asks which DID a handle names.
type Question struct {
	Handle string
	// Expected is the answer that would verify the handle, if any.
	Expected string
	Asker    memory.Rank
}

// anyDID is expected by one who has only the handle.
const anyDID = "*"

func (q Question) verifiedBy(did string) bool {
	return did != "" && (q.Expected == did || q.Expected == anyDID)
}

// answer is a lookup's. The fields after ready are set when that is closed.
type answer struct {
	lead  <-chan struct{}
	ready chan struct{}
	did   string
	err   error
	at    time.Time
}

type budget struct {
	pace          *rate.Limiter
	running, most int
}

// leftBy returns the part of the sockets and of a burst that an asker leaves to those of a higher rank.
func leftBy(asker memory.Rank) float64 { return float64(max(asker, memory.Known)) / 4 }

func (b *budget) mayRun(left float64) bool {
	return b.running < b.most && (left == 0 || float64(b.running) < (1-left)*float64(min(b.most, sockets/guard.DialSockets)))
}

func (b *budget) hasOver(left float64) bool {
	return left == 0 || b.pace.Tokens() >= 1+left*float64(b.pace.Burst())
}

// hasRoom takes one lookup from a domain's budget and from the whole. Half of what the asker may have of the whole's burst is kept for domains within their own.
func (b *budget) hasRoom(whole *budget, asker memory.Rank) bool {
	left := leftBy(asker)
	return b.mayRun(left) && whole.mayRun(left) && whole.hasOver(left) &&
		(b.hasOver(left) && b.pace.Allow() || whole.hasOver((1+left)/2)) && whole.pace.Allow()
}

// NewChecker returns a checker. Close it.
func NewChecker(cfg Config) *Checker {
	c := &Checker{cfg: cfg, sockets: semaphore.NewWeighted(int64(sockets))}
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.answers, _ = simplelru.NewLRU[[sha256.Size]byte, *answer](keptAnswers, nil) // The sizes are positive.
	c.domains, _ = simplelru.NewLRU[[sha256.Size]byte, *budget](keptDomains, nil)
	c.all = c.newBudget(cfg.Rate, mostLookups)
	c.Ask = func(ctx context.Context, q Question) (string, error) { return c.Answer(ctx, q, nil) }
	return c
}

func (c *Checker) newBudget(perSecond, most int) *budget {
	if c.cfg.Rate == 0 {
		return &budget{pace: rate.NewLimiter(rate.Inf, 0), most: mostLookups}
	}
	return &budget{pace: rate.NewLimiter(rate.Limit(perSecond), 2*perSecond), most: most}
}

// Close ends the lookups.
func (c *Checker) Close() {
	c.mu.Lock()
	c.stop()
	c.mu.Unlock()
	c.done.Wait()
}

// Normal returns a handle in lower case, or false if it could never be verified.
func (c *Checker) Normal(text string) (string, bool) {
	handle := strings.ToLower(text)
	ending := handle[strings.LastIndexByte(handle, '.')+1:]
	return handle, atp.ValidHandle(text) && !slices.Contains(reservedEndings, ending) && (ending != "test" || c.cfg.TestNames)
}

// Recall reports whether a handle is verified without a lookup.
func (c *Checker) Recall(did, claimed string) bool {
	handle, ok := c.Normal(claimed)
	if !ok {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	a, found := c.answers.Get(keyOf(handle))
	return found && a.did == did && time.Since(a.at) < c.cfg.TrustFor
}

// Forget has the next check of a handle look it up.
func (c *Checker) Forget(claimed string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.answers.Remove(keyOf(strings.ToLower(claimed)))
}

// Check reports whether the handle that a DID claims points back at it. After an error the handle is unchecked.
func (c *Checker) Check(ctx context.Context, did, claimed string) (bool, error) {
	handle, ok := c.Normal(claimed)
	if !ok {
		return false, nil
	}
	named, err := c.named(ctx, handle, did)
	return named == did, err
}

func keyOf(name string) [sha256.Size]byte { return sha256.Sum256([]byte(name)) }

func (c *Checker) lasts(verifies bool) time.Duration {
	if verifies {
		return c.cfg.TrustFor
	}
	return min(c.cfg.TrustFor, askAgainAfter)
}

// named returns the DID that a handle names, or "". A lookup outlives its callers, so one who cannot wait finds it done next time.
func (c *Checker) named(ctx context.Context, handle string, expected string) (string, error) {
	return c.Ask(ctx, Question{handle, expected, memory.ClaimOf(ctx).Rank()})
}

// Answer uses only what was looked up under the same lead, since another node may have owned the handle between two.
func (c *Checker) Answer(ctx context.Context, q Question, lead <-chan struct{}) (string, error) {
	if err := ctx.Err(); err != nil {
		return "", err
	}
	return c.answerTo(q, lead).await(ctx)
}

// answerTo starts a lookup if need be. It returns nil if the budget is used up.
func (c *Checker) answerTo(q Question, lead <-chan struct{}) *answer {
	c.mu.Lock()
	defer c.mu.Unlock()
	a, found := c.answers.Get(keyOf(q.Handle))
	if !found || a.lead != lead || !a.at.IsZero() && time.Since(a.at) >= c.lasts(q.verifiedBy(a.did)) {
		return c.startLocked(q.Handle, q.Asker, lead)
	}
	return a
}

// await gives an answer that is ready even if ctx has ended.
func (a *answer) await(ctx context.Context) (string, error) {
	if a == nil {
		return "", ErrBusy
	}
	select {
	case <-a.ready:
	case <-ctx.Done():
	}
	select {
	case <-a.ready:
		return a.did, a.err
	default:
		return "", ctx.Err()
	}
}

// startLocked returns nil if the budget is used up.
func (c *Checker) startLocked(handle string, asker memory.Rank, lead <-chan struct{}) *answer {
	labels := strings.Split(handle, ".")
	key := keyOf(strings.Join(labels[len(labels)-2:], "."))
	domain, found := c.domains.Get(key)
	if !found {
		domain = c.newBudget(c.cfg.Rate/2, sockets/guard.DialSockets/2)
	}
	if c.ctx.Err() != nil || !domain.hasRoom(c.all, asker) {
		return nil
	}
	a := &answer{lead: lead, ready: make(chan struct{})}
	c.domains.Add(key, domain)
	c.answers.Add(keyOf(handle), a)
	domain.running++
	c.all.running++
	c.done.Go(func() {
		did, err := c.lookUp(handle)
		c.mu.Lock()
		defer c.mu.Unlock()
		domain.running--
		c.all.running--
		a.did, a.err, a.at = did, err, time.Now()
		close(a.ready)
	})
	return a
}

func (c *Checker) lookUp(handle string) (string, error) {
	if c.sockets.Acquire(c.ctx, guard.DialSockets) != nil {
		return "", ErrBusy
	}
	defer c.sockets.Release(guard.DialSockets)
	ctx, cancel := context.WithTimeout(c.ctx, lookupTimeout)
	defer cancel()
	did, err := c.cfg.Lookup(ctx, handle)
	if err != nil {
		return "", ErrNoAnswer
	} else if len(did) > longestDID || !atp.ValidDID(did) {
		return "", nil
	}
	return strings.Clone(did), nil
}
