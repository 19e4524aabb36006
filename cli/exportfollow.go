package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/larkfeed/atmirror/client/lake"
	"github.com/larkfeed/atmirror/internal/bucket"
)

type followFlags struct {
	Follow bool          `group:"Following" help:"Keep the folder current until stopped, and go on from where the last run ended. --node can then be a list."`
	Every  time.Duration `group:"Following" placeholder:"TIME" help:"How often to add the changes (default 15s)."`
	Keep   time.Duration `group:"Following" placeholder:"TIME" help:"How long a replaced file stays, which is the longest that a query without a lease may take (default 15m)."`
}

func (c *exportCmd) follow(ctx context.Context, out io.Writer, logs logOutput) error {
	if cmp.Or(c.Every, lake.DefaultEvery) < 100*time.Millisecond || cmp.Or(c.Keep, lake.DefaultKeep) < time.Second {
		return usageError{errors.New("--every must be at least 100ms, and --keep at least 1s")}
	}
	clean := filepath.Abs
	if bucket.IsAddress(c.Dir) {
		clean = bucket.Clean
	}
	folder, err := clean(c.Dir)
	if err != nil {
		return usageError{err}
	} else if _, err := fmt.Fprintf(out, "-- In DuckDB, this makes a view of the current records.\n%s", lake.View(folder)); err != nil {
		return err
	}
	return lake.Sink{
		Folder: folder, Nodes: c.Node.list(), Password: c.Password, Consumer: cmp.Or(c.Consumer, "lake"), Collections: trimmed(c.Only),
		Workers: c.Workers, Every: c.Every, Keep: c.Keep, Zstd: c.Zstd, Logger: slog.New(slog.NewTextHandler(logs, nil)),
	}.Run(ctx)
}
