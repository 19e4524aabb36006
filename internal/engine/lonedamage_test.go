package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/larkfeed/atmirror/internal/testenv"
)

// See journal/bugs/lone-node-keeps-its-damage.md.
func TestALoneNodeHealsDamageAmongAnAppsRows(t *testing.T) {
	w := newWorld(t, sized(29, 8, 1000), quiet, oneShard)
	w.converge()
	w.flip(ofLayers)
	w.start(scrubbing)
	w.reportsDamageAndAnswersRightly()
	time.Sleep(3 * time.Second) // Damaged records of this size are fetched again sooner.
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.Empty(t, w.node.Stats().Scrub.Damage) })
}
