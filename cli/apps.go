package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/larkfeed/atmirror/internal/query"
)

type appsCmd struct {
	List listAppsCmd `cmd:"" default:"withargs" help:"List the Go apps that the cluster holds state for."`
	Drop dropAppCmd  `cmd:"" help:"Remove the state of an app, or of one version, that the program no longer has."`
}

type listAppsCmd struct{ showFlags }

func (c *listAppsCmd) Run(ctx context.Context, out io.Writer) error {
	return show(ctx, c.showFlags, "/v1/apps", out, func(t *table, all []query.AppVersion) {
		t.row("APP", "VERSION", "STATE", "NOTE")
		for _, a := range all {
			t.row(a.Name, a.Version, stateOf(a), a.WaitingFor)
		}
	})
}

func stateOf(a query.AppVersion) string {
	switch {
	case a.Loading:
		return fmt.Sprintf("loading, %d%%", int(100*a.Progress))
	case a.Live:
		return "following, live"
	}
	return "following"
}

type dropAppCmd struct {
	client
	Name    string `arg:"" help:"The app."`
	Version *uint  `arg:"" optional:"" help:"The version. Default: all."`
}

func (c *dropAppCmd) Run(ctx context.Context, out io.Writer) error {
	path := "/v1/apps/" + url.PathEscape(c.Name)
	if c.Version != nil {
		path += fmt.Sprint("/", *c.Version)
	}
	return c.order(ctx, out, http.MethodDelete, path, "The app's state is gone.")
}
