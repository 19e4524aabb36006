package verify_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestACommitGivesTheCommitThatItNamesAsItsPrev(t *testing.T) {
	repo := verifytest.NewRepo(verifytest.DID(1))
	repo.Commit()
	first := repo.Head()
	require.True(t, first.Prev.IsZero())
	next, err := verify.ParseCommit(verifytest.Encode(map[string]any{
		"did": first.DID, "rev": (first.Rev + 1).String(), "data": verifytest.Link(first.Data), "prev": verifytest.Link(first.CID), "version": 3, "sig": []byte{1},
	}))
	require.NoError(t, err)
	require.Equal(t, first.CID, next.Prev)
}
