package query

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnUnansweredQuestionAboutListingsMarksAnswers(t *testing.T) {
	q := &Service{cfg: Config{Listing: func(context.Context) (bool, error) { return false, context.DeadlineExceeded }}}
	q.calls.censuses = new(censuses)
	gaps, _ := q.unlisted(t.Context())
	require.Equal(t, gapUnknown, gaps)
}
