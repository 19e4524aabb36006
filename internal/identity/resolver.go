package identity

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"

	"github.com/larkfeed/atmirror/internal/atp"
)

const (
	maxDocumentBytes = 256 << 10
	// bodyTimeout starts once the reply's headers are in; waiting for a budget is not counted.
	bodyTimeout = 30 * time.Second
)

// ErrNotFound is a verdict: the DID does not exist, or is of a kind that never
// resolves. Every other error means "ask again later".
var ErrNotFound = errors.New("no such DID")

// errGone is the verdict for a tombstoned DID.
var errGone = fmt.Errorf("%w: it is tombstoned", ErrNotFound)

var (
	plcDID       = regexp.MustCompile(`^did:plc:[a-z2-7]{24}$`)
	localWebDID  = regexp.MustCompile(`^did:web:localhost(%3[Aa][0-9]{1,5})?$`)
	reservedName = regexp.MustCompile(`(?i)\.(alt|arpa|example|internal|invalid|local|localhost|onion|test)$`)
)

// Get makes a guarded, budgeted GET. It returns a response whatever its status.
type Get = func(ctx context.Context, url string, urgent bool) (*http.Response, error)

// Resolver looks DIDs up. It is safe for concurrent use.
type Resolver struct {
	// These may be set before Follow.
	Logger  *slog.Logger // hears of export outages; nil discards
	Export  string       // the URL of the directory whose export is read, if it is another
	Dial    Dial         // for the export's stream; without it the export is only polled
	GetPage Get          // makes Follow's requests, if set
	EndOnly bool         // leaves a long log's older entries out, for a mirror of chosen repos
	Held    func() bool  // says that a long log's older entries are to wait, while its end is followed

	directory string
	get       Get
	poll      time.Duration // between requests for the export once it has no more
	progress  atomic.Pointer[Progress]
	hurried   atomic.Bool

	mu    sync.Mutex
	lines map[lineKey]*line
}

// An urgent lookup has its own line, so that it does not wait behind one that is short of budget.
type lineKey struct {
	did    string
	urgent bool
}

// line is the callers who want one DID. They take turns, and each accepts the
// answer of any lookup that started after it arrived.
type line struct {
	turn    chan struct{}
	callers int // guarded by Resolver.mu, as is started
	started int
	// The last answer and the number of its lookup, guarded by turn.
	answered int
	text     string
	err      error
}

// NewResolver returns a resolver that uses the PLC directory at directoryURL.
func NewResolver(directoryURL string, get Get) *Resolver {
	return &Resolver{
		directory: strings.TrimRight(directoryURL, "/"),
		get:       get,
		poll:      time.Second,
		lines:     map[lineKey]*line{},
	}
}

// Resolve returns the DID's state as of some moment after the call began.
// Concurrent calls share requests where that allows. A tombstoned DID gives
// Doc{Gone: true} and no error.
func (r *Resolver) Resolve(ctx context.Context, did string, urgent bool) (Doc, error) {
	doc, _, err := r.resolve(ctx, did, urgent)
	if errors.Is(err, errGone) {
		return Doc{Gone: true}, nil
	}
	return doc, err
}

// Document is like Resolve, but returns the JSON. A tombstoned DID gives ErrNotFound.
func (r *Resolver) Document(ctx context.Context, did string, urgent bool) ([]byte, error) {
	_, text, err := r.resolve(ctx, did, urgent)
	if err != nil {
		return nil, err
	}
	return []byte(text), nil
}

func (r *Resolver) resolve(ctx context.Context, did string, urgent bool) (doc Doc, text string, err error) {
	if text, err = r.share(ctx, lineKey{did, urgent}); err == nil {
		doc, err = parseDocument(did, text)
	}
	if err != nil {
		return Doc{}, "", fmt.Errorf("resolving %.100q: %w", did, err)
	}
	return doc, text, nil
}

func (r *Resolver) share(ctx context.Context, key lineKey) (string, error) {
	r.mu.Lock()
	l := r.lines[key]
	if l == nil {
		l = &line{turn: make(chan struct{}, 1)}
		r.lines[key] = l
	}
	l.callers++
	tooOld := l.started
	r.mu.Unlock()
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if l.callers--; l.callers == 0 {
			delete(r.lines, key)
		}
	}()

	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return "", ctx.Err()
	}
	if l.answered > tooOld {
		return l.text, l.err
	}
	r.mu.Lock()
	l.started++
	number := l.started
	r.mu.Unlock()
	text, err := r.lookUp(ctx, key.did, key.urgent)
	if ctx.Err() == nil { // Our own cancellation is no answer for the others.
		l.answered, l.text, l.err = number, text, err
	}
	return text, err
}

func (r *Resolver) lookUp(ctx context.Context, did string, urgent bool) (string, error) {
	url, plc := r.directory+"/"+did, plcDID.MatchString(did)
	if !plc {
		if url = webURL(did); url == "" {
			return "", fmt.Errorf("%w: only did:plc, and did:web with a public host name, resolve", ErrNotFound)
		}
	}
	status, text, err := r.fetchDocument(ctx, url, urgent)
	switch {
	case err != nil:
		return "", err
	case status == http.StatusOK:
		return text, nil
	case status != http.StatusNotFound && status != http.StatusGone:
	case !plc:
		return "", ErrNotFound
	default:
		// Only the directory's own words count: a proxy or a mistyped URL gives these statuses too.
		message := gjson.Get(text, "message").Str
		if strings.HasPrefix(message, "DID not available") {
			return "", errGone
		}
		if strings.HasPrefix(message, "DID not registered") {
			return "", ErrNotFound
		}
	}
	return "", fmt.Errorf("HTTP %d", status)
}

// webURL returns where a did:web document is, or "" if the DID may not be resolved.
func webURL(did string) string {
	const path = "/.well-known/did.json"
	name, ok := strings.CutPrefix(did, "did:web:")
	switch {
	case localWebDID.MatchString(did): // For tests. The guard refuses it unless loopback is allowed.
		return "http://" + strings.Replace(strings.ToLower(name), "%3a", ":", 1) + path
	case ok && atp.ValidHandle(name) && !reservedName.MatchString(name):
		return "https://" + name + path
	}
	return ""
}

// fetch makes a request, and passes the reply to read.
func fetch(ctx context.Context, get Get, url string, urgent bool, read func(status int, body io.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	resp, err := get(ctx, url, urgent)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	defer time.AfterFunc(bodyTimeout, cancel).Stop()
	return read(resp.StatusCode, resp.Body)
}

func (r *Resolver) fetchDocument(ctx context.Context, url string, urgent bool) (status int, text string, err error) {
	err = fetch(ctx, r.get, url, urgent, func(code int, body io.Reader) error {
		data, err := io.ReadAll(io.LimitReader(body, maxDocumentBytes+1))
		if err != nil {
			return fmt.Errorf("reading the reply: %w", err)
		}
		if len(data) > maxDocumentBytes {
			return fmt.Errorf("the reply is over the limit of %d bytes", maxDocumentBytes)
		}
		status, text = code, string(data)
		return nil
	})
	return status, text, err
}
