package handles

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/query"
)

const (
	// manyPatience is how long a batch waits for its lookups, so that one slow server holds up no page.
	manyPatience = time.Second
	// askedAtOnce bounds a batch's calls of Ask.
	askedAtOnce = 64
)

// CheckMany is Check for each DID and its claim.
func (c *Checker) CheckMany(ctx context.Context, dids, claims []string) []Verdict {
	var questions []Question
	handles, asked := make([]string, len(dids)), map[string]bool{}
	for i, claim := range claims {
		if handle, ok := c.Normal(claim); ok {
			if handles[i] = handle; !asked[handle] {
				asked[handle], questions = true, append(questions, Question{handle, dids[i], memory.ClaimOf(ctx).Rank()})
			}
		}
	}
	named, verdicts := c.namedMany(ctx, questions), make([]Verdict, len(dids))
	for i, handle := range handles {
		verdicts[i] = VerdictOf(handle != "" && named[handle].Value == dids[i], named[handle].Err)
	}
	return verdicts
}

func (c *Checker) namedMany(ctx context.Context, questions []Question) map[string]query.Result[string] {
	var known map[string]query.Result[string]
	if c.AskMany != nil && len(questions) > 0 {
		known = c.AskMany(ctx, questions)
	}
	ctx, cancel := context.WithTimeout(ctx, manyPatience)
	defer cancel()
	var g errgroup.Group
	g.SetLimit(askedAtOnce)
	results := make([]query.Result[string], len(questions))
	for i, q := range questions {
		var found bool
		if results[i], found = known[q.Handle]; !found {
			g.Go(func() error {
				results[i].Value, results[i].Err = c.Ask(ctx, q)
				return nil
			})
		}
	}
	_ = g.Wait() // The errors are in the results.
	named := make(map[string]query.Result[string], len(questions))
	for i, q := range questions {
		named[q.Handle] = results[i]
	}
	return named
}

// AnswerMany is Answer for lookups that all begin at once.
func (c *Checker) AnswerMany(ctx context.Context, questions []Question, lead <-chan struct{}) []query.Result[string] {
	answers, results := make([]*answer, len(questions)), make([]query.Result[string], len(questions))
	for i, q := range questions {
		answers[i] = c.answerTo(q, lead)
	}
	ctx, cancel := context.WithTimeout(ctx, manyPatience)
	defer cancel()
	for i, a := range answers {
		results[i].Value, results[i].Err = a.await(ctx)
	}
	return results
}
