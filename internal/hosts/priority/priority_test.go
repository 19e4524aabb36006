package priority

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestUrgentClassesGoFirstAndNoneStarves(t *testing.T) {
	var p Picker
	var turns [NumClasses]int
	for range 1000 {
		c, _ := p.Pick([NumClasses]bool{true, true, true, true})
		turns[c]++
	}
	assert.IsDecreasing(t, turns[:Backfill+1])
	assert.Greater(t, turns[Repair], 700)
	assert.Greater(t, turns[Backfill], 50)
	_, ok := p.Pick([NumClasses]bool{})
	assert.False(t, ok)
}
