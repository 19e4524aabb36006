package larkfeed

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// Nodes turn to a new version up to a second apart, so a client can bring a cursor of it to one that still reads the old.
func TestACursorOfTheNewVersionWaitsForTheNodeToTurnToIt(t *testing.T) {
	usual := turnPatience
	turnPatience = testenv.Patience // The wait here is for a whole build.
	t.Cleanup(func() { turnPatience = usual })
	m := apptest.Start(t, withApp(version4))
	uri := m.Account("ann").Create(posts, `{"text": "lark"}`)

	mayBuild, routes, done := make(chan struct{}), make(chan *http.ServeMux, 1), make(chan struct{})
	held := Config
	held.App = atmirror.AppFunc(func(ctx context.Context, c *atmirror.Change, b *atmirror.Batch) error {
		<-mayBuild
		return Config.App.Apply(ctx, c, b)
	})
	reply := httptest.NewRecorder()
	go func() {
		defer close(done)
		mux := <-routes
		search := func(w http.ResponseWriter, cursor string) {
			mux.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/larkfeed/search?"+url.Values{"q": {"lark"}, "cursor": {cursor}}.Encode(), nil))
		}
		assert.Eventually(t, func() bool {
			before := httptest.NewRecorder()
			search(before, "")
			return strings.Contains(before.Body.String(), uri)
		}, testenv.Patience, time.Millisecond, "version 4 answers meanwhile")
		close(mayBuild)
		search(reply, encodeCursor([]byte{presentLists}, make([]byte, placeHead)))
	}()
	m.Restart(atmirror.Config{Apps: []atmirror.AppConfig{held}, Routes: func(mux *http.ServeMux, engine *atmirror.Engine) {
		Routes(mux, engine)
		routes <- mux
	}})
	<-done
	require.Equal(t, http.StatusOK, reply.Code, reply.Body.String())
	var page results
	require.NoError(t, json.Unmarshal(reply.Body.Bytes(), &page))
	require.Equal(t, []string{uri}, shownAs(page.Posts))
}
