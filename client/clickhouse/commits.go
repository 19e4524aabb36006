package clickhouse

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/client/internal/sink"
)

const (
	// A second sink stands by until the first has not committed for the time of the lease.
	// That only keeps them from taking turns: no answer depends on a clock.
	lease      = 10 * time.Second
	renewEvery = 2 * time.Second

	// maxSpentNumbers is how many numbers in a row a commit passes over. Each takes a crash of the server.
	maxSpentNumbers = 100
)

var errOvertaken = sink.Passing(errors.New("another commit came first, so this one's rows were left out"))

// state is what a commit holds. Only the last commit counts.
type state struct {
	// Writer is the sink that has the lease, if any.
	Writer string `json:"writer"`
	// Term is the number of the commit with which that sink's session began.
	Term uint64 `json:"term"`
	// Cursors has one for each worker.
	Cursors []string `json:"cursors"`
	// Batches are committed, and may not be published yet.
	Batches []batch `json:"batches,omitempty"`
	// Lost has accounts that must be forgotten before the cursors are used.
	Lost *client.Lost `json:"lost,omitempty"`
	// Markers are what is left of those after that.
	Markers markers `json:"markers,omitzero"`
}

func (s state) clone() state {
	s.Cursors, s.Batches = slices.Clone(s.Cursors), slices.Clone(s.Batches)
	return s
}

// commitRow is a row of atmirror_commits.
type commitRow struct {
	Consumer, State string
	Number          uint64
	Leased          bool
}

// lastCommit returns the zero row if there is none.
func (d *database) lastCommit(ctx context.Context) (commitRow, error) {
	return queryRow[commitRow](ctx, d, fmt.Sprintf(
		`SELECT consumer, state, number, toBool(abs(now() - saved_at) < %v) AS leased FROM atmirror_commits ORDER BY number DESC LIMIT 1`, lease.Seconds()))
}

// commitLog makes one session's commits.
type commitLog struct {
	db       *database
	consumer string

	mu     sync.Mutex
	number uint64
	state  state
	// err is the first failure. That commit may yet take effect, so no other can follow.
	err error
}

func (l *commitLog) current() state {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.state.clone()
}

// published leaves a batch out of later commits.
func (l *commitLog) published(b batch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.state.Batches = slices.DeleteFunc(l.state.Batches, b.is)
}

// commit stores an edited state, unless another session has committed since this one did.
func (l *commitLog) commit(ctx context.Context, edit func(next *state, number uint64)) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err == nil {
		l.err = l.commitLocked(ctx, edit)
	}
	return l.err
}

func (l *commitLog) commitLocked(ctx context.Context, edit func(*state, uint64)) error {
	for number := l.number + 1; number <= l.number+maxSpentNumbers; number++ {
		next := l.state.clone()
		edit(&next, number)
		text, err := json.Marshal(next)
		if err != nil {
			return err
		}
		// The token settles a race. The condition stops a request that is older than the server's memory of tokens.
		err = l.db.insertOnce(ctx, fmt.Sprint(number), fmt.Sprintf(
			`INSERT INTO atmirror_commits SELECT %s, %d, %s, now() WHERE (SELECT max(number) FROM atmirror_commits) = %d`,
			literal(l.consumer), number, literal(string(text)), l.number))
		if err != nil {
			return err
		}
		switch last, err := l.db.lastCommit(ctx); {
		case err != nil:
			return err
		case last.Number == number && last.State == string(text):
			l.number, l.state = number, next
			return nil
		case last.Number != l.number:
			return errOvertaken
		}
		// The server once noted this token, and died before it stored the row. Any rival goes on to the next number too.
	}
	return errors.New("the table atmirror_commits takes rows, but does not keep them")
}

// takeOver makes the session's first commit, unless another sink has the lease.
func (s *session) takeOver(ctx context.Context, node, writer string) (bool, error) {
	last, err := s.db.lastCommit(ctx)
	if err != nil {
		return false, err
	}
	var stored state
	if last.Number == 0 {
		if refusal := s.checkNew(ctx, node); refusal != nil {
			// It may have seen the work of a sink that began at the same time.
			if last, err = s.db.lastCommit(ctx); err != nil || last.Number != 0 {
				return false, err
			}
			return false, refusal
		}
	} else if last.Consumer != s.Feed.Name {
		return false, fmt.Errorf("the database is that of the consumer %q: %s", last.Consumer, ownDatabase)
	} else if err := json.Unmarshal([]byte(last.State), &stored); err != nil {
		return false, fmt.Errorf("the last row of atmirror_commits is damaged: %w", err)
	}
	if last.Leased && stored.Writer != "" && stored.Writer != writer {
		s.stoodBy = true
		return false, nil
	}
	if len(stored.Cursors) != s.Workers {
		stored.Cursors = s.Redivide(stored.Cursors)
	}
	if s.previous != nil {
		s.previous.amend(&stored)
	}
	s.log = &commitLog{db: s.db, consumer: s.Feed.Name, number: last.Number, state: stored}
	err = s.log.commit(ctx, func(next *state, number uint64) { next.Writer, next.Term, s.term = writer, number, number })
	if err == nil {
		s.previous = nil
	}
	return err == nil, err
}

// checkNew is for a database without a commit.
func (s *session) checkNew(ctx context.Context, node string) error {
	if repo, err := queryRow[struct{ DID string }](ctx, s.db, `SELECT did FROM atmirror_repos LIMIT 1`); err != nil {
		return err
	} else if repo.DID != "" {
		return errors.New("the database has rows but no cursor: to start again, drop the consumer, " + s.HowToEmpty)
	}
	return s.CheckNew(ctx, node)
}
