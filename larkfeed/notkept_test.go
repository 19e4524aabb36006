package larkfeed

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

func TestARefusalIsNotAnEmptyAnswer(t *testing.T) {
	t.Parallel()
	m := mirrortest.Start(t, mirrortest.Small(1, 0), atmirror.Config{Apps: []atmirror.AppConfig{Config}, Routes: Routes, Collections: []string{follows}})
	assert.Equal(t, "CollectionNotMirrored", m.Refusal("/larkfeed/search?q=hello"))
	assert.Equal(t, "InvalidRequest", m.Refusal("/larkfeed/counts?"+strings.Repeat("post=a&", maxSubjects)+"post=a"))
}
