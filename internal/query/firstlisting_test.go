package query

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnUnansweredQuestionAboutListingsMarksAnswers(t *testing.T) {
	q := &Service{cfg: Config{Listing: func(context.Context) (bool, error) { return false, context.DeadlineExceeded }}}
	require.Equal(t, gapUnknown, q.unlisted(t.Context()))
}

func TestANewListingMarksTheNextCensus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listing := false
		q := &Service{cfg: Config{Listing: func(context.Context) (bool, error) {
			time.Sleep(100 * time.Millisecond)
			return listing, nil
		}}}
		require.Zero(t, q.unlisted(t.Context()))
		listing = true
		require.Equal(t, gapUnloaded, q.unlisted(t.Context()))
	})
}
