package handles

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/net/publicsuffix"

	hostbudget "github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
)

const (
	// firstRequests are open at most while a site has yet to say whether it has a limit.
	firstRequests = 2
	// refusedPause follows a 429 that names no time.
	refusedPause = 30 * time.Second
)

var errSiteLimit = errors.New("the site's rate limit leaves no request for now")

// sites keeps to the rate limits that handles' sites state. A site is all the names under one registered domain.
// It is often a host too, with one limit for both, so checks leave half of that to the repos.
type sites struct {
	mu    sync.Mutex
	known *simplelru.LRU[[sha256.Size]byte, *site]
}

type site struct {
	open      int
	unlimited bool // by its last reply
	// So many more requests may reach it until a time.
	left    int
	until   time.Time
	replied chan struct{}
}

func newSites() *sites {
	known, _ := simplelru.NewLRU[[sha256.Size]byte, *site](keptDomains, nil) // The size is positive.
	return &sites{known: known}
}

// enter waits until a request may be made. Call leave with its reply, if any.
func (ss *sites) enter(ctx context.Context, host string) (*site, error) {
	domain, _ := publicsuffix.EffectiveTLDPlusOne(host)
	for key := keyOf(cmp.Or(domain, host)); ; {
		s, replied := ss.tryEnter(key)
		if s != nil {
			return s, nil
		} else if replied == nil {
			return nil, errSiteLimit
		}
		select {
		case <-replied:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// tryEnter returns the site, or else what to wait for, if a reply may make room.
func (ss *sites) tryEnter(key [sha256.Size]byte) (*site, <-chan struct{}) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s, found := ss.known.Get(key)
	if !found {
		s = &site{replied: make(chan struct{})}
		ss.known.Add(key, s)
	}
	switch limited := time.Now().Before(s.until); {
	case limited && s.open >= s.left:
		return nil, nil
	case !limited && !s.unlimited && s.open >= firstRequests:
		return nil, s.replied
	}
	s.open++
	return s, nil
}

func (ss *sites) leave(s *site, resp *http.Response) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	close(s.replied)
	if s.open, s.left, s.replied = s.open-1, s.left-1, make(chan struct{}); resp == nil {
		return
	}
	now := time.Now()
	limit := func(left int, lasts time.Duration) {
		if now.Before(s.until) { // Replies come in any order.
			left, lasts = min(left, s.left), max(lasts, s.until.Sub(now))
		}
		s.left, s.until, s.unlimited = left, now.Add(min(lasts, hostbudget.MaxPause)), false
	}
	switch said := hostbudget.ParseHeaders(resp.Header, now); {
	case resp.StatusCode == http.StatusTooManyRequests, resp.StatusCode == http.StatusServiceUnavailable && said.RetryAfter > 0:
		limit(0, cmp.Or(said.RetryAfter, said.ResetIn, refusedPause))
	case said.Limit > 0:
		limit(said.Remaining-said.Limit/2, cmp.Or(said.ResetIn, said.Window))
	default:
		s.unlimited = true
	}
}
