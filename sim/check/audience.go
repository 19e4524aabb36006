package check

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/repo"
)

const (
	// usefulWithin is how long a user waits. A later answer is judged, but does not count towards the rate.
	usefulWithin = time.Second
	// usualConnections is to each node.
	usualConnections = 256
)

// Demand is one kind of read at a steady rate, whether or not the mirror keeps up.
type Demand struct {
	Kind string `toml:"kind"` // a key of questioners
	// Cold asks about the posts and words of all time, and not those that are popular now. Few of them come up twice.
	Cold bool `toml:"cold"`
	// Without has a search for hits leave out a common word.
	Without bool `toml:"without"`
	// Within, if set, is a p99. The runner then seeks the highest rate that keeps to it, beginning at Rate.
	Within sim.Duration `toml:"within"`

	Rate        float64 `toml:"rate"`        // requests a second, over all nodes
	Posts       int     `toml:"posts"`       // in one request for counts, or items in a batch, or on a search's page if over 1; default 1
	Connections int     `toml:"connections"` // to each node
	Meanwhile   bool    `toml:"meanwhile"`   // the next steps do not wait for it, and it has no figures
}

// Validate accepts no nil demand.
func (d *Demand) Validate() error {
	if d == nil || questioners[d.Kind] == nil || d.Rate <= 0 || min(d.Posts, d.Connections) < 0 || d.Within < 0 {
		return fmt.Errorf(`read needs a demand such as demand = { kind = "counts", posts = 25, rate = 1000 }, of a kind in %v`, slices.Sorted(maps.Keys(questioners)))
	}
	return nil
}

// Audience is an app's users. Unlike [Readers] they are many, so they only note each answer, and Judge comes after the run.
type Audience struct {
	Net     *sim.Network
	Client  *Client
	Feed    *Ledger
	Verdict *Verdict
	Seed    uint64

	topics    topics
	meanwhile sync.WaitGroup

	mu    sync.Mutex
	users []*user
}

// user is one connection, and what has come of it.
type user struct {
	*Audience
	node   string
	luck   repo.Rand
	conn   net.Conn
	reader *bufio.Reader
	out    []byte
	record []byte // memory for making one
	in     bytes.Buffer

	sightings   []sighting
	pages       []page
	hitCounts   []hitCount
	rankings    []ranking
	askedActive bool
	outcomes
}

// outcomes are those of one demand. Times are seconds from when the request was due.
type outcomes struct {
	answered, refused []float64
	failure           error // the last
}

// Prepare chooses what the users will ask about, which takes a moment.
func (a *Audience) Prepare() { a.topics.choose(a.Net, a.Seed) }

func (a *Audience) newUser(url string) *user {
	a.mu.Lock()
	defer a.mu.Unlock()
	u := &user{Audience: a, node: strings.TrimPrefix(url, "http://"), luck: repo.NewRand(a.Seed, uint64(len(a.users))), record: make([]byte, 0, 1<<10)}
	a.users = append(a.users, u)
	return u
}

// AskMeanwhile plays a demand in the background. Judge waits for its end.
func (a *Audience) AskMeanwhile(ctx context.Context, d Demand, length time.Duration) {
	a.meanwhile.Go(func() { a.Ask(ctx, d, length, "", Figures{}, map[string]string{}) })
}

// Ask plays a demand, and adds its figures under a name. It returns how many requests were answered, in time or not.
func (a *Audience) Ask(ctx context.Context, d Demand, length time.Duration, name string, fig Figures, culprits map[string]string) int {
	urls, total := a.Client.URLs(), int(math.Ceil(d.Rate*length.Seconds()))
	if d.Posts = max(d.Posts, 1); d.Connections == 0 {
		d.Connections = usualConnections
	}
	queues := make([]chan time.Time, len(urls))
	var users []*user
	var asking sync.WaitGroup
	for i, url := range urls {
		queues[i] = make(chan time.Time, total/len(urls)+1)
		for range d.Connections {
			u := a.newUser(url)
			users, u.failure = append(users, u), u.connect(ctx)
			asking.Go(func() { u.run(ctx, d, queues[i]) })
		}
	}
	began := time.Now()
	for i := range total {
		due := began.Add(time.Duration(float64(i) / d.Rate * float64(time.Second)))
		if wait := time.Until(due); wait > 0 && !syncx.Sleep(ctx, wait) {
			break
		}
		queues[i%len(queues)] <- due
	}
	for _, queue := range queues {
		close(queue)
	}
	asking.Wait()

	var all outcomes
	for _, u := range users {
		all.answered, all.refused = append(all.answered, u.answered...), append(all.refused, u.refused...)
		if u.failure != nil {
			culprits[name+"_lost_share"] = fmt.Sprintf("%s: %v", u.node, u.failure)
		}
	}
	inTime := func(times []float64) (n float64) {
		for _, took := range times {
			if took <= usefulWithin.Seconds() {
				n++
			}
		}
		return n
	}
	fig[name+"_per_s"] = inTime(all.answered) * float64(d.Posts) / length.Seconds()
	fig.Ratio(name+"_refused_share", inTime(all.refused), float64(total))
	fig.Ratio(name+"_lost_share", float64(total)-inTime(all.answered)-inTime(all.refused), float64(total))
	if len(all.answered) > 0 {
		fig[name+"_p50_s"], fig[name+"_p99_s"] = percentile(all.answered, 0.5), percentile(all.answered, 0.99)
	}
	return len(all.answered)
}

func (u *user) run(ctx context.Context, d Demand, queue <-chan time.Time) {
	defer u.hangUp()
	for due := range queue {
		if time.Since(due) > usefulWithin || ctx.Err() != nil {
			continue
		}
		err := questioners[d.Kind](u, ctx, d)
		took := time.Since(due).Seconds()
		if _, wrong := errors.AsType[wrongAnswer](err); wrong || refusal(err) != "" {
			u.Verdict.Failf("read of %s from %s at %s: %v", d.Kind, u.node, due.UTC().Format(clock), err)
		} else if status, ok := errors.AsType[*StatusError](err); ok && status.Name == "Busy" {
			u.refused = append(u.refused, took)
		} else if err != nil {
			u.failure = err
		} else {
			u.answered = append(u.answered, took)
		}
	}
}

func (u *user) connect(ctx context.Context) (err error) {
	dial := u.Client.dial
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	if u.conn, err = dial(ctx, "tcp", u.node); err == nil {
		u.reader = bufio.NewReaderSize(u.conn, 16<<10)
	}
	return err
}

func (u *user) hangUp() {
	if u.conn != nil {
		u.conn.Close()
		u.conn, u.reader = nil, nil
	}
}

// moment is a Span without pointers, in Unix nanoseconds.
type moment struct{ from, to int64 }

// get sends a request for the target in u.out, and returns a body that is valid until the next.
// It uses no http.Client, which would cost the simulator more than the answer costs the mirror.
func (u *user) get(ctx context.Context) (body []byte, during moment, err error) {
	if u.conn == nil {
		if err := u.connect(ctx); err != nil {
			return nil, during, err
		}
	}
	u.in.Reset()
	fmt.Fprintf(&u.in, "GET %s HTTP/1.1\r\nHost: %s\r\n", u.out, u.node)
	_ = u.Client.header().Write(&u.in) // A buffer takes all.
	u.in.WriteString("\r\n")
	began := time.Now()
	_ = u.conn.SetDeadline(began.Add(readPatience)) // If that fails, so does the write.
	var resp *http.Response
	if _, err = u.in.WriteTo(u.conn); err == nil {
		resp, err = http.ReadResponse(u.reader, nil)
	}
	if err == nil {
		_, err = u.in.ReadFrom(resp.Body)
		resp.Body.Close()
	}
	if err != nil || resp.Close {
		u.hangUp()
	}
	if body = u.in.Bytes(); err == nil && resp.StatusCode != http.StatusOK {
		err = &StatusError{Code: resp.StatusCode, Name: string(textOf(body, "error")), Message: string(textOf(body, "message"))}
	}
	return body, moment{began.UnixNano(), time.Now().UnixNano()}, err
}

// LagPercentiles gives the p99 lag of the timed commits that were sent in each span.
func (l *Ledger) LagPercentiles(spans []NamedSpan, fig Figures) {
	lags := make([][]float64, len(spans))
	for _, repo := range l.net.Changed() {
		for _, f := range fates(repo.Timeline(), l.view(repo.Index), nil, nil, time.Now()) {
			for i, s := range spans {
				if f.excuse == timed && f.sent.After(s.From) && f.sent.Before(s.To) {
					lags[i] = append(lags[i], f.seen.Sub(f.sent).Seconds())
				}
			}
		}
	}
	for i, s := range spans {
		if len(lags[i]) > 0 {
			fig[s.Name+"_lag_p99_s"] = percentile(lags[i], 0.99)
		}
	}
}
