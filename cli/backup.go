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

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/backup"
)

type backupCmd struct {
	client
	File    string   `arg:"" help:"Where to write it; - is standard output."`
	Base    string   `placeholder:"FILE" xor:"kind" help:"Save only the changes since this backup. Keep the two, and any earlier bases, in one directory."`
	Salvage bool     `xor:"kind" help:"Take each shard from whatever copy is left, when too few remain to elect a leader."`
	Data    []string `sep:"none" placeholder:"DIR" help:"With --salvage, read this stopped node's data directory, and ask no node. Repeat it for each one at hand."`
	Force   bool     `help:"Replace the file if it exists."`
}

// Run checks the backup as it arrives, and gives the file its name only once it
// is whole and on disk.
func (c *backupCmd) Run(ctx context.Context, out io.Writer, logs logOutput) error {
	if len(c.Data) > 0 && !c.Salvage {
		return usageError{errors.New("--data is for --salvage; any other backup comes from a running node, named by --node")}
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
	if err != nil {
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
	if c.Salvage {
		path += "?salvage=1"
	} else if bases != nil {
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
	if len(c.Data) > 0 {
		body = backup.Piped(func(w io.Writer) error {
			return backup.SalvageDirs(ctx, w, c.Data, slog.New(slog.NewTextHandler(warnings, nil)))
		})
	} else if body, err = c.open(ctx, method, path, request); err != nil {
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
	lines := info.Loss.Warnings()
	for _, line := range lines {
		fmt.Fprintln(warnings, "Warning:", printable(line))
	}
	if len(lines) > 0 {
		_, err = fmt.Fprintln(warnings, "Keep the old data directories until the restored mirror has all its repos.")
	}
	return err
}

type restoreCmd struct {
	runCmd
	File         string   `arg:"" help:"The backup; - is standard input. Its bases are looked for in its directory."`
	With         []string `sep:"none" placeholder:"FILE" help:"Another backup or salvage of the same cluster. Each shard comes from the one that has the most of it."`
	Check        bool     `help:"Only check that the backup and its bases are whole."`
	NoExclusions bool     `group:"Network" help:"Say that nobody has been erased, untracked or hidden since the backup, so --exclusions is not needed."`
}

func (c *restoreCmd) Run(ctx context.Context, p *Program, out io.Writer, logs logOutput) (err error) {
	if c.Data == "" && !c.Check {
		return usageError{errors.New("missing --data, the empty directory to restore into")}
	} else if c.Exclusions == "" && !c.NoExclusions && !c.Check {
		return usageError{errors.New("a restore shows again whoever was erased, untracked or hidden after the backup: " +
			"give --exclusions FILE with the latest list from `exclusions export`, or --no-exclusions if there was nobody")}
	}
	cfg := c.plain(p)
	if cfg.Exclusions, err = c.exclusions(); err != nil {
		return usageError{err}
	} else if c.Exclusions != "" && cfg.Exclusions.Erased == nil {
		cfg.Exclusions.Erased = []string{} // An empty list is still a list.
	}
	cfg.NoExclusions, cfg.Logger = c.NoExclusions, c.logger(logs)
	finish := func(whole io.Reader) (err error) {
		if c.Check {
			_, err = fmt.Fprintln(out, "The backup is whole.")
		} else if err = atmirror.Restore(ctx, cfg, whole); err == nil {
			_, err = fmt.Fprintf(out, "Restored. Start the node with `%s run`.\n", p.Name)
		}
		return err
	}
	if len(c.With) > 0 {
		return c.combine(out, finish)
	}
	file := os.Stdin
	if c.File != "-" {
		if file, err = os.Open(c.File); err != nil {
			return err
		}
		defer file.Close()
	}
	bases, err := c.check(file)
	if err != nil {
		return err
	} else if bases == nil {
		return finish(file)
	}
	defer bases.Close()
	whole := backup.Piped(bases.WriteWhole)
	defer whole.Close()
	return finish(whole)
}

// combine checks all the files, says which gives which shards, and passes on what they amount to.
func (c *restoreCmd) combine(out io.Writer, finish func(io.Reader) error) error {
	var chains []*backup.Chain
	names := append([]string{c.File}, c.With...)
	for _, name := range names {
		chain, err := backup.OpenChain(name)
		if err != nil {
			return err
		}
		defer chain.Close()
		if err := chain.Verify(); err != nil {
			return err
		}
		chains = append(chains, chain)
	}
	all, err := backup.Combine(chains)
	if err != nil {
		return err
	}
	for i, chain := range chains {
		fmt.Fprintf(out, "%s gives shards %v.\n", names[i], all.ShardsFrom(chain))
	}
	whole := backup.Piped(all.WriteWhole)
	defer whole.Close()
	return finish(whole)
}

// check reads the file and its bases through. It returns their chain if there are bases, and else rewinds the file.
func (c *restoreCmd) check(file *os.File) (*backup.Chain, error) {
	start, seekErr := file.Seek(0, io.SeekCurrent)
	if seekErr != nil && !c.Check {
		return nil, nil // A pipe can be checked only as it is restored.
	}
	info, err := backup.Verify(file)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", c.File, err)
	case info.Base != nil && c.File == "-":
		return nil, backup.ErrNeedsBase
	case info.Base == nil && c.Check:
		return nil, nil
	case info.Base == nil:
		_, err = file.Seek(start, io.SeekStart)
		return nil, err
	}
	chain, err := backup.OpenChain(c.File)
	if err != nil {
		return nil, err
	} else if err := chain.VerifyBases(); err != nil {
		chain.Close()
		return nil, err
	}
	return chain, nil
}
