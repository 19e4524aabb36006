package upgrades_test

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/backlinks"
	"github.com/larkfeed/atmirror/larkfeed"
)

// opCounter counts each repo's ops in a private key, which outlives a purge.
var opCounter = atmirror.AppConfig{Name: "keeper", Version: 1, KeepPrivateKeys: true, App: atmirror.AppFunc(func(_ context.Context, c *atmirror.Change, b *atmirror.Batch) error {
	var ops int
	_ = json.Unmarshal(b.Get([]byte("ops")), &ops)
	for range c.Ops {
		ops++
		b.Add([]byte("ops"), 1)
	}
	text, err := json.Marshal(ops)
	b.Put([]byte("ops"), text)
	return err
})}

// withAllApps is the program of the fixtures from format 6 on.
func withAllApps(dir string) atmirror.Config {
	return atmirror.Config{Dir: dir, Apps: []atmirror.AppConfig{larkfeed.Config, backlinks.Config, opCounter}, Routes: func(mux *http.ServeMux, e *atmirror.Engine) {
		larkfeed.Routes(mux, e)
		backlinks.Routes(mux, e)
		mux.HandleFunc("GET /keeper", func(w http.ResponseWriter, r *http.Request) {
			values, err := e.Reader("keeper").Get(r.Context(), []atmirror.Key{{DID: r.FormValue("did"), Key: []byte("ops")}})
			if err != nil {
				http.Error(w, "", http.StatusServiceUnavailable)
				return
			}
			_, _ = w.Write(values[0])
		})
	}}
}
