package permit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAHostIsForgottenOnceItIsNoLongerListed(t *testing.T) {
	d := NewDesk(1, func(string) bool { return false })
	d.Listed("https://replaced.test", 1)
	d.Listed("https://kept.test", 1)
	d.origin = d.origin.Add(-2 * forgetTime)
	d.Listed("https://kept.test", 1)
	require.Equal(t, map[string]*Saved{"https://replaced.test": nil}, d.Unsaved())
}
