package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/bucket"
)

type backupCmd struct {
	client
	File     string   `arg:"" help:"A file, a folder like s3://bucket/mirror, or - for standard output."`
	Base     string   `placeholder:"FILE" xor:"kind" help:"Save only the changes since this backup. Keep the two, and any earlier bases, in one directory."`
	Salvage  bool     `xor:"kind" help:"Take each shard from whatever copy is left, when too few remain to elect a leader."`
	Data     []string `sep:"none" placeholder:"DIR" help:"With --salvage, read this stopped node's data directory, and ask no node. Repeat it for each one at hand."`
	Whole    bool     `xor:"kind" help:"In a bucket, save everything, and not only the changes since the newest backup there."`
	TakeOver bool     `help:"In a bucket, first take the folder from any other cluster of this mirror."`
	Force    bool     `help:"Replace the file if it exists."`
}

// Run checks the backup as it arrives, and gives the file its name only once it
// is whole and on disk.
func (c *backupCmd) Run(ctx context.Context, out io.Writer, logs logOutput) error {
	if len(c.Data) > 0 && !c.Salvage {
		return usageError{errors.New("--data is for --salvage; any other backup comes from a running node, named by --node")}
	} else if c.TakeOver && (c.Salvage || !bucket.IsAddress(c.File)) {
		return usageError{errors.New("--take-over is for a running cluster's backup in a bucket")}
	} else if bucket.IsAddress(c.File) {
		return c.toBucket(ctx, out, logs)
	}
	var bases *backup.Chain
	if c.Base != "" {
		var err error
		if bases, err = backup.OpenChain(c.Base); err != nil {
			return err
		}
		defer bases.Close()
		if bases.Has(c.File) {
			return usageError{fmt.Errorf("%s is needed to restore the new backup, which must have another name", c.File)}
		}
	}
	if c.File == "-" {
		return c.copyTo(ctx, out, logs, bases)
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
	defer f.Close()
	if err = c.copyTo(ctx, f, logs, bases); err == nil {
		err = f.Sync()
	}
	if errors.Is(err, backup.ErrVersionRaised) && os.Remove(f.Name()) == nil && f.Close() == nil { // It rises once for each upgrade.
		fmt.Fprintln(logs, "The cluster's version has been raised, so the backup begins again.")
		return c.Run(ctx, out, logs)
	} else if err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	if err := c.name(f.Name()); err != nil {
		return fmt.Errorf("%w; the backup is whole, and is in %s", err, f.Name())
	} else if err := dir.Sync(); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "Saved and checked %s.\n", c.File)
	return err
}

// name gives the finished file its name. Another file may have got that while the backup ran.
func (c *backupCmd) name(finished string) error {
	if c.Force {
		return os.Rename(finished, c.File)
	}
	if os.Link(finished, c.File) == nil {
		return os.Remove(finished)
	}
	// Either the name is taken, or the file system has no hard links.
	claim, err := os.OpenFile(c.File, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if errors.Is(err, os.ErrExist) {
		return fmt.Errorf("%s has been made in the meantime, and is not replaced without --force", c.File)
	} else if err != nil {
		return err
	}
	return errors.Join(claim.Close(), os.Rename(finished, c.File))
}

// copyTo writes a whole backup if bases is nil.
func (c *backupCmd) copyTo(ctx context.Context, w, warnings io.Writer, bases *backup.Chain) (err error) {
	method, path, request := http.MethodGet, "/v1/backup", any(nil)
	if bases != nil {
		method = http.MethodPost
		defer context.AfterFunc(ctx, bases.Close)() // Reading them may take hours.
		if err := bases.Verify(); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			return fmt.Errorf("%w; no backup that builds on it could be restored, so take a whole one", err)
		}
		if request, err = bases.AsBase(); err != nil {
			return err
		}
	}
	var body io.ReadCloser
	if c.Salvage {
		body, err = c.openSalvage(ctx, warnings)
	} else {
		body, err = c.open(ctx, method, path, request)
	}
	if err != nil {
		return err
	}
	defer body.Close()
	var info backup.Info
	if bases != nil {
		err = bases.Extend(w, body)
	} else {
		info, err = backup.Verify(io.TeeReader(body, w))
	}
	if err != nil {
		return fmt.Errorf("the backup failed: %w", err)
	}
	return warnOf(warnings, info.Loss)
}

func (c *backupCmd) openSalvage(ctx context.Context, warnings io.Writer) (io.ReadCloser, error) {
	if len(c.Data) == 0 {
		return c.open(ctx, http.MethodGet, "/v1/backup?salvage=1", nil)
	}
	log := slog.New(slog.NewTextHandler(warnings, nil))
	return backup.Piped(func(w io.Writer) error { return backup.SalvageDirs(ctx, w, c.Data, log) }), nil
}

func warnOf(warnings io.Writer, loss backup.Loss) (err error) {
	lines := loss.Warnings()
	for _, line := range lines {
		fmt.Fprintln(warnings, "Warning:", printable(line))
	}
	if len(lines) > 0 {
		_, err = fmt.Fprintln(warnings, "Keep the old data directories until the restored mirror has all its repos.")
	}
	return err
}
