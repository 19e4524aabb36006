package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/bucket"
)

type restoreCmd struct {
	runCmd
	File         string   `arg:"" help:"A file, whose bases are looked for beside it; an s3:// folder, or a backup in one; or - for standard input."`
	With         []string `sep:"none" placeholder:"FILE" help:"Another backup or salvage of the same cluster. Each shard comes whole from the one that lacks least of it."`
	Latest       bool     `help:"Among the files of --with, take each shard's latest copy, even if it is damaged."`
	Check        bool     `help:"Only check that the backup and its bases are whole."`
	NoExclusions bool     `group:"Network" help:"Say that nobody has been erased, untracked or hidden since the backup, so --exclusions is not needed."`
}

func (c *restoreCmd) Run(ctx context.Context, p *Program, out io.Writer, logs logOutput, line *kong.Context) (err error) {
	if !slices.ContainsFunc(line.Path, func(p *kong.Path) bool { return p.Flag != nil && p.Flag.Name == "exclusions" && !p.Resolved }) {
		c.Exclusions = "" // The node's standing list is not the latest one, and `run` takes it.
	}
	if c.Data == "" && !c.Check {
		return usageError{errors.New("missing --data, the empty directory to restore into")}
	} else if c.Exclusions == "" && !c.NoExclusions && !c.Check && c.BackupTo == "" && !bucket.IsAddress(c.File) {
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
	if err := c.restore(ctx, cfg, out); err != nil {
		return err
	} else if c.Check {
		_, err = fmt.Fprintln(out, "The backup is whole.")
		return err
	}
	_, err = fmt.Fprintf(out, "Restored. Start the node with `%s run`.\n", p.Name)
	return err
}

func (c *restoreCmd) restore(ctx context.Context, cfg atmirror.Config, out io.Writer) (err error) {
	finish := func(whole io.Reader) error {
		if c.Check {
			return nil
		}
		return atmirror.Restore(ctx, cfg, whole)
	}
	switch inBucket := bucket.IsAddress(c.File); {
	case len(c.With) > 0 && (inBucket || slices.ContainsFunc(c.With, bucket.IsAddress)):
		return usageError{errors.New("--with is for files; a salvage into a bucket adds to the newest backup there by itself")}
	case c.Latest && len(c.With) == 0:
		return usageError{errors.New("--latest chooses among the files of --with; in a bucket, name the backup that the salvage's warning gave")}
	case len(c.With) > 0:
		return c.combine(out, finish)
	case inBucket && !c.Check:
		return atmirror.RestoreFrom(ctx, cfg, c.File)
	case inBucket:
		stored, err := backup.OpenStored(ctx, nil, c.File)
		if err != nil {
			return err
		}
		return errors.Join(stored.Verify(ctx), checkKeptExclusions(ctx, stored, out))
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

// checkKeptExclusions reads the list beside a backup, and says whether a restore could go by it.
func checkKeptExclusions(ctx context.Context, stored *backup.Stored, out io.Writer) error {
	kept, err := backup.KeptExclusions(ctx, nil, []string{stored.Address}, stored.Manifest.Cluster, stored.Manifest.Origin)
	if err != nil {
		return err
	} else if kept.At.IsZero() {
		_, err = fmt.Fprintln(out, "The folder's list of exclusions is missing or damaged, so a restore needs --exclusions or --no-exclusions.")
	} else {
		_, err = fmt.Fprintf(out, "The folder has the exclusions as of %s.\n", kept.At.Format(time.RFC3339))
	}
	return err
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
	all, err := backup.Combine(chains, c.Latest)
	if err != nil {
		return err
	}
	for i, chain := range chains {
		fmt.Fprintf(out, "%s gives shards %v.\n", names[i], all.ShardsFrom(chain))
	}
	if err := warnOf(out, all.Loss()); err != nil {
		return err
	}
	whole := all.Open()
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
