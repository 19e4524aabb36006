package larkfeed

import (
	"embed"
	"io/fs"
	"net/http"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
)

//go:embed web
var web embed.FS

// Routes adds Larkfeed's API and its page under /larkfeed/.
func Routes(mux *http.ServeMux, engine *atmirror.Engine) {
	s := service{reader: engine.Reader(Config.Name), engine: engine}
	mux.Handle("GET /larkfeed/counts", httpjson.Handler(s.counts))
	mux.Handle("POST /larkfeed/counts", atmirror.ReadOnly(httpjson.Handler(s.counts)))
	mux.Handle("GET /larkfeed/search", httpjson.Handler(s.search))
	mux.Handle("GET /larkfeed/reactions", httpjson.Handler(s.reactions))
	mux.Handle("GET /larkfeed/top", httpjson.Handler(s.top))
	mux.Handle("GET /larkfeed/followed", httpjson.Handler(s.followed))
	mux.Handle("GET /larkfeed/freshness", httpjson.Handler(func(r *http.Request) (any, error) { return engine.Freshness(r.Context()) }))
	mux.Handle("GET /larkfeed/accounts/{did}", httpjson.Handler(s.account))

	page, _ := fs.Sub(web, "web") // The name is valid.
	mux.Handle("GET /larkfeed/", http.StripPrefix("/larkfeed", http.FileServerFS(page)))
	mux.Handle("GET /{$}", http.RedirectHandler("/larkfeed/", http.StatusFound))
}

type service struct {
	reader *atmirror.Reader
	engine *atmirror.Engine
}
