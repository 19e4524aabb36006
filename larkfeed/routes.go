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
	mux.Handle("GET /larkfeed/counts", httpjson.WithPartial(s.counts))
	mux.Handle("POST /larkfeed/counts", atmirror.ReadOnly(httpjson.WithPartial(s.counts)))
	mux.Handle("GET /larkfeed/search", httpjson.WithPartial(s.search))
	mux.Handle("GET /larkfeed/hits", httpjson.WithPartial(s.hits))
	mux.Handle("GET /larkfeed/active", httpjson.WithPartial(s.active))
	mux.Handle("GET /larkfeed/reactions", httpjson.WithPartial(s.reactions))
	mux.Handle("GET /larkfeed/top", httpjson.WithPartial(s.top))
	mux.Handle("GET /larkfeed/followed", httpjson.WithPartial(s.followed))
	mux.Handle("GET /larkfeed/freshness", httpjson.Handler(func(r *http.Request) (any, error) { return engine.Freshness(r.Context()) }))
	mux.Handle("GET /larkfeed/accounts/{did}", httpjson.WithPartial(s.account))

	page, _ := fs.Sub(web, "web") // The name is valid.
	mux.Handle("GET /larkfeed/", http.StripPrefix("/larkfeed", http.FileServerFS(page)))
	mux.Handle("GET /{$}", http.RedirectHandler("/larkfeed/", http.StatusFound))
}

type service struct {
	reader *atmirror.Reader
	engine *atmirror.Engine
}
