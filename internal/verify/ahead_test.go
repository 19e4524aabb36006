package verify_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestPreparingUnderOneKeySaysNothingAboutAnother(t *testing.T) {
	repo := verifytest.NewRepo(verifytest.DID(1))
	right := repo.Key()
	commit := repo.Commit(verifytest.Put("a.b.c/1", map[string]any{"n": 1}))
	repo.Rotate()
	for _, guess := range []verify.Key{right, repo.Key(), ""} {
		ev, err := verify.ParseEvent(commit.Frame(1))
		require.NoError(t, err)
		ev.Prepare(guess)
		require.NoError(t, ev.Verify(right))
		require.ErrorIs(t, ev.Verify(repo.Key()), verify.ErrSignature)
		ops, prev, err := ev.Prove()
		require.NoError(t, err)
		require.Equal(t, commit.Ops, ops)
		require.Equal(t, verify.EmptyRoot, prev)
	}
}
