package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/cluster"
)

type backupCmd struct {
	client
	File    string `arg:"" help:"Where to write it; - is standard output."`
	Salvage bool   `help:"Take each shard from whatever copy is left, when too few remain to elect a leader."`
	Force   bool   `help:"Replace the file if it exists."`
}

// Run checks the backup as it arrives, and gives the file its name only once it
// is whole and on disk.
func (c *backupCmd) Run(ctx context.Context, out io.Writer) error {
	if c.File == "-" {
		return c.copyTo(ctx, out)
	}
	if info, err := os.Lstat(c.File); err == nil && info.IsDir() {
		return usageError{fmt.Errorf("%s is a directory; name a file, like %s", c.File, filepath.Join(c.File, "mirror.backup"))}
	} else if err == nil && !c.Force {
		return usageError{fmt.Errorf("%s exists; add --force to replace it", c.File)}
	}
	dir, err := os.Open(filepath.Dir(c.File))
	if err != nil {
		return err
	}
	defer dir.Close()
	f, err := os.CreateTemp(dir.Name(), filepath.Base(c.File)+".partial-*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	defer f.Close()
	for _, step := range []func() error{
		func() error { return c.copyTo(ctx, f) },
		f.Sync,
		func() error { return os.Rename(f.Name(), c.File) },
		dir.Sync,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	_, err = fmt.Fprintf(out, "Saved and checked %s.\n", c.File)
	return err
}

func (c *backupCmd) copyTo(ctx context.Context, w io.Writer) error {
	path := "/v1/backup"
	if c.Salvage {
		path += "?salvage=1"
	}
	body, err := c.open(ctx, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	if _, err := cluster.VerifyBackup(io.TeeReader(body, w)); err != nil {
		return fmt.Errorf("the backup failed: %w", err)
	}
	return nil
}

type restoreCmd struct {
	runCmd
	File string `arg:"" help:"The backup; - is standard input."`
}

func (c *restoreCmd) Run(ctx context.Context, p *Program, out io.Writer, logs logOutput) (err error) {
	if c.Data == "" {
		return usageError{errors.New("missing --data, the empty directory to restore into")}
	}
	backup := os.Stdin
	if c.File != "-" {
		if backup, err = os.Open(c.File); err != nil {
			return err
		}
		defer backup.Close()
	}
	// A pipe can be checked only as it is restored.
	if start, err := backup.Seek(0, io.SeekCurrent); err == nil {
		if _, err := cluster.VerifyBackup(backup); err != nil {
			return fmt.Errorf("%s: %w", c.File, err)
		}
		if _, err := backup.Seek(start, io.SeekStart); err != nil {
			return err
		}
	}
	cfg := c.plain(p)
	cfg.Logger = c.logger(logs)
	if err := atmirror.Restore(ctx, cfg, backup); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "Restored. Start the node with `%s run`.\n", p.Name)
	return err
}
