package tap

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/files"
	"github.com/larkfeed/atmirror/internal/hosts/guard"
)

const (
	invalidHandle = "handle.invalid"

	checkTimeout = 5 * time.Second
	// maxChecks bounds those under way. A handle beyond it stays unverified.
	maxChecks = 1024
	// wellKnownRate is requests a second in all, since one server answers for most handles.
	wellKnownRate = 100

	cachedHandles = 200_000
	trustFor      = 24 * time.Hour
	distrustFor   = time.Minute
)

// reservedEndings never resolve in public, and must not be looked up in private.
var reservedEndings = []string{"alt", "arpa", "example", "internal", "invalid", "local", "localhost", "onion", "test"}

// HandleResolver is the two ways to ask a handle for its DID.
type HandleResolver interface {
	LookupTXT(ctx context.Context, name string) ([]string, error)
	Do(*http.Request) (*http.Response, error)
}

type publicResolver struct {
	*net.Resolver
	client *guard.Client
}

func (r publicResolver) Do(req *http.Request) (*http.Response, error) {
	req.Close = true // Each handle is a host of its own.
	return r.client.Do(req, false, 4<<10)
}

// hop lets the standard client follow redirects, each of them through the guard.
type hop struct{ HandleResolver }

func (h hop) RoundTrip(req *http.Request) (*http.Response, error) { return h.Do(req) }

// handles checks that the handle which a DID claims points back at it.
type handles struct {
	resolver  HandleResolver
	userAgent string
	verdicts  *lru.Cache[[2]string, checkedHandle] // by DID and handle
	pace      *rate.Limiter
	slots     chan struct{}
	sockets   *semaphore.Weighted
}

type checkedHandle struct {
	verified bool
	expires  time.Time
}

func newHandles(resolver HandleResolver) *handles {
	if resolver == nil {
		resolver = publicResolver{net.DefaultResolver, guard.NewClient(nil, files.Handles)}
	}
	verdicts, _ := lru.New[[2]string, checkedHandle](cachedHandles) // The size is positive.
	return &handles{
		resolver: resolver, verdicts: verdicts, pace: rate.NewLimiter(wellKnownRate, wellKnownRate),
		slots: make(chan struct{}, maxChecks), sockets: semaphore.NewWeighted(int64(files.Handles)),
	}
}

// known returns what to send for a claimed handle, if that needs no lookup.
// Otherwise it returns false, and the handle to check.
func (h *handles) known(did, claimed string, forget bool) (string, bool) {
	handle := strings.ToLower(claimed)
	if !atp.ValidHandle(claimed) || slices.Contains(reservedEndings, handle[strings.LastIndexByte(handle, '.')+1:]) {
		return invalidHandle, true
	}
	if forget {
		h.verdicts.Remove([2]string{did, handle})
	}
	switch v, ok := h.verdicts.Get([2]string{did, handle}); {
	case !ok || time.Now().After(v.expires):
		return handle, false
	case v.verified:
		return handle, true
	}
	return invalidHandle, true
}

// check looks up a handle that known could not settle.
func (h *handles) check(ctx context.Context, did, handle string) bool {
	select {
	case h.slots <- struct{}{}:
		defer func() { <-h.slots }()
	default:
		return false
	}
	if h.sockets.Acquire(ctx, guard.DialSockets) != nil {
		return false
	}
	defer h.sockets.Release(guard.DialSockets)
	limited, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	v := checkedHandle{h.resolve(limited, handle) == did, time.Now().Add(distrustFor)}
	if v.verified {
		v.expires = time.Now().Add(trustFor)
	}
	if ctx.Err() == nil {
		h.verdicts.Add([2]string{did, handle}, v)
	}
	return v.verified
}

// resolve returns the DID that a handle names, or "". DNS has the last word.
func (h *handles) resolve(ctx context.Context, handle string) string {
	dns, cancel := context.WithTimeout(ctx, checkTimeout/2)
	defer cancel()
	records, _ := h.resolver.LookupTXT(dns, "_atproto."+handle+".") // Most handles have none.
	records = slices.Compact(slices.DeleteFunc(records, func(r string) bool { return !strings.HasPrefix(r, "did=") }))
	if len(records) == 1 {
		return strings.TrimPrefix(records[0], "did=")
	}
	if len(records) > 1 || h.pace.Wait(ctx) != nil {
		return ""
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+handle+"/.well-known/atproto-did", nil)
	if err != nil {
		return ""
	}
	req.Header.Set("User-Agent", h.userAgent)
	resp, err := (&http.Client{Transport: hop{h.resolver}}).Do(req)
	if err != nil {
		return ""
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil || resp.StatusCode/100 != 2 {
		return ""
	}
	return strings.TrimSpace(string(body))
}
