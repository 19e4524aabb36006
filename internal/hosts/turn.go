package hosts

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/hosts/client"
	"github.com/larkfeed/atmirror/internal/hosts/dispatch"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/permit"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
)

// untimedWindow is how many downloads a node has at one host before version.Seventh.
const untimedWindow = 32

// shardJobs runs a shard's jobs for the dispatcher.
type shardJobs struct {
	Shard
	s *Service
}

// Run starts the work only once a permit is in hand, so that no repo is taken
// to be mid-fetch while its host is paused.
func (src shardJobs) Run(ctx context.Context, j *dispatch.Job) {
	s, c, route := src.s, &client.Call{Class: j.Class}, budget.Repo
	if j.Class == priority.Question {
		route = budget.General
	}
	p, err := s.Reserve(ctx, c, j.Host, route)
	if down, ok := errors.AsType[*permit.DownError](err); ok && down.Partly && j.Class == Repair {
		// The repo may need only its status, which must not wait for exports to work.
		if general, failure := s.Reserve(ctx, c, j.Host, budget.General); failure == nil {
			p, err = general, nil
		}
	}
	if err != nil {
		if down, ok := errors.AsType[*permit.DownError](err); ok {
			j.PutOff(down.RetryIn())
		}
		return
	}
	t := &Turn{s: s, job: j}
	t.first.Store(c)
	defer t.giveBack()
	// Work may wait for the directory first. A permit that lapsed unreported
	// would be charged as spent.
	defer time.AfterFunc(p.Life(), t.giveBack).Stop()
	if p.Terms.Open == 0 {
		j.Limit(untimedWindow)
	}
	if j.Admit(p.Backlog) {
		src.Work(ctx, j.Host, j.DID, t)
	}
}

func (t *Turn) giveBack() {
	if c := t.first.Swap(nil); c != nil {
		c.GiveBack()
	}
}

// Turn is one repo's go at its host. It is good until Work returns, and not for
// concurrent use. Each request takes a permit and waits out 429s. Errors are
// *RepoError, *HTTPError, ErrRefused, or else the transport's.
type Turn struct {
	s     *Service
	job   *dispatch.Job
	first atomic.Pointer[client.Call] // holds what Run has obtained for the first request
	// routine says that the account is taken for active. Of one that is gone, a host may say what it says of a method that it lacks.
	routine bool
	// lacksBoth says that neither status method has answered about such an account.
	lacksBoth bool
}

// Class is the class under which the repo was wanted.
func (t *Turn) Class() Class { return t.job.Class }

// Yield runs wait before the turn's first request. Few other turns begin meanwhile.
// The wait's context ends if the repo comes to need a repair, and then Work must return.
func (t *Turn) Yield(ctx context.Context, wait func(context.Context) error) error {
	return t.job.Yield(ctx, wait)
}

// Aside runs wait, which is for the directory or a relay. Only so many turns do that at once.
func (t *Turn) Aside(wait func()) { t.job.Aside(wait) }

// Stored says that what the turn fetched is in the log, so that another may begin.
func (t *Turn) Stored() { t.job.Stored() }

func (t *Turn) begin() *client.Call {
	t.job.Fetching()
	if c := t.first.Swap(nil); c != nil {
		return c
	}
	return &client.Call{Class: t.job.Class}
}

// end tells the dispatcher whether the host gave a whole answer, of any kind.
func (t *Turn) end(err error, bytes int64) {
	t.job.Returned(err == nil || client.IsVerdict(err) || errors.Is(err, ErrNoAnswer), bytes)
}

// GetRepo downloads an export or, with since, only what is newer. Reading fails
// if the host stalls or trickles.
func (t *Turn) GetRepo(ctx context.Context, did string, since atp.Rev) (io.ReadCloser, error) {
	body, err := t.s.GetRepo(ctx, t.begin(), t.job.Host, did, since)
	if err != nil {
		t.end(err, 0)
		return nil, err
	}
	t.job.Receiving()
	return &download{ReadCloser: body, turn: t}, nil
}

// download ends its turn's wait for the host when it has been read or closed.
type download struct {
	io.ReadCloser
	turn  *Turn // nil once ended
	bytes int64
}

func (d *download) Read(p []byte) (int, error) {
	n, err := d.ReadCloser.Read(p)
	d.bytes += int64(n)
	if err == io.EOF {
		d.end(nil)
	} else if err != nil {
		d.end(err)
	}
	return n, err
}

func (d *download) Close() error {
	d.end(nil)
	return d.ReadCloser.Close()
}

func (d *download) end(err error) {
	if d.turn != nil {
		d.turn.end(err, d.bytes)
		d.turn = nil
	}
}
