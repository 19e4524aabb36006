package testenv

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAPortIsKeptThroughCleanupsThatWereRegisteredEarlier(t *testing.T) {
	var port int
	t.Cleanup(func() { assert.False(t, reserve(t, port), "another test could take it while a node still calls it") })
	port = FreePorts(t, 1)
}
