package actor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARepoThatOnlyItsKeyKeepsHiddenIsUncheckable(t *testing.T) {
	for _, c := range []struct {
		status, said string
		want         bool
	}{{"", "", true}, {Deactivated, "", true}, {Deactivated, Deactivated, false}, {Blocked, "", false}, {Deleted, "", false}} {
		var s State
		s.Rev, s.Key, s.Status, s.Said = 1, "\x03\x90\x24z", c.status, c.said
		require.Equal(t, c.want, s.Uncheckable(), "%+v", c)
	}
}
