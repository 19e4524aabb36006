package testenv

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
)

// showOpenBugs is the variable that makes a test of an open bug an ordinary test.
const showOpenBugs = "ATMIRROR_TEST_OPEN_BUGS"

// ExpectFailure makes the one check that an open bug breaks, and demands that it fails. The test's set-up stays
// outside, where a failure counts as usual. With ATMIRROR_TEST_OPEN_BUGS set, this one counts too.
func ExpectFailure(t testing.TB, check func(t assert.TestingT)) {
	t.Helper()
	var failure complaints
	switch check(&failure); {
	case os.Getenv(showOpenBugs) != "":
		assert.Empty(t, failure)
	case failure == "":
		t.Errorf("The check of an open bug has passed. If the bug is fixed, make it an ordinary check.")
	default:
		t.Logf("The open bug shows, as expected:%s", failure)
	}
}

type complaints string

func (c *complaints) Errorf(format string, args ...any) {
	*c += complaints("\n" + fmt.Sprintf(format, args...))
}
