package cluster

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// See journal/bugs/stops-that-safety-demands.md.
func TestAnEmptyNodeStopsWaitingForAClusterThatIsSwitchedOff(t *testing.T) {
	c := New(Config{Logger: slog.New(slog.DiscardHandler)})
	c.claim.Store(&foreignCall{peer.Header{Cluster: "old", Addr: "n1:1"}, time.Now().Add(-24 * time.Hour)})
	err := c.checkClaim([]greeting{{at: "n1:1", err: peer.ErrSilent}})
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}
