package app

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyKeysThatAreNamedLikeThoseOfLoadedRecordsFit(t *testing.T) {
	const held, gone = "3jzfcijpj2z2a", "3jzfcijpj2z2b"
	var shapes keyShapes
	for _, key := range []string{"text/a.b.c/" + held, "tag/" + held + "/n", "count"} {
		shapes.learn(key, "a.b.c/"+held)
	}
	shapes.learn("self", "a.b.d/self")
	for i := range 1000 {
		shapes.learn(strconv.Itoa(i)+held, "a.b.c/"+held)
	}
	assert.Len(t, shapes, maxShapes)
	for _, key := range []string{"text/a.b.c/" + gone, "text/a.b.e/self", "tag/" + gone + "/n"} {
		assert.True(t, shapes.fit(key), key)
	}
	for _, key := range []string{"", "commits", "text/total", "tag/all/n", "tag/" + gone, "seen/a.b.c/" + gone, gone} {
		assert.False(t, shapes.fit(key), key)
	}
}
