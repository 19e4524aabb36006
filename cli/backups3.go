package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/bucket"
	"github.com/larkfeed/atmirror/internal/server"
)

// toBucket has the nodes upload their shards. Only a salvage passes through this program.
func (c *backupCmd) toBucket(ctx context.Context, out, warnings io.Writer) error {
	to, err := bucket.Clean(c.File)
	if err != nil {
		return usageError{err}
	} else if c.Base != "" || c.Force {
		return usageError{errors.New("--base and --force are for files; a backup in a bucket builds on the newest one in its folder, unless you add --whole")}
	}
	var saved backup.Saved
	if c.Salvage {
		saved, err = c.salvageTo(ctx, to, out, warnings)
	} else {
		err = c.await(ctx, http.MethodPost, "/v1/backups", server.BackupOrder{To: to, Whole: c.Whole, TakeOver: c.TakeOver}, &saved)
	}
	if err == nil {
		_, err = fmt.Fprintf(out, "Saved %s: %s, %s in %s.\n", printable(saved.Address), kindOf(saved), humanize.Bytes(uint64(saved.Bytes)), seconds(saved.Seconds))
	}
	return err
}

func (c *backupCmd) salvageTo(ctx context.Context, to string, out, warnings io.Writer) (backup.Saved, error) {
	a, err := archive.Open(ctx, nil, to)
	if err != nil {
		return backup.Saved{}, err
	}
	body, err := c.openSalvage(ctx, warnings)
	if err != nil {
		return backup.Saved{}, err
	}
	defer body.Close()
	saved, taken, loss, err := backup.StoreSalvage(ctx, a, body)
	if err != nil {
		return saved, fmt.Errorf("the backup failed: %w", err)
	} else if len(taken) < saved.Shards {
		fmt.Fprintf(out, "The salvage gives shards %v. The others come from what the folder had.\n", taken)
	}
	return saved, warnOf(warnings, loss)
}

func kindOf(s backup.Saved) string {
	switch {
	case s.Salvage:
		return "salvage"
	case s.WholeShards == s.Shards:
		return "whole"
	case s.WholeShards > 0:
		return fmt.Sprintf("changes and %d whole shards", s.WholeShards)
	}
	return "changes"
}

type backupsCmd struct {
	Address string `arg:"" help:"The folder, like s3://bucket/folder."`
}

func (c *backupsCmd) Run(ctx context.Context, out io.Writer) error {
	a, err := archive.Open(ctx, nil, c.Address)
	if err != nil {
		return usageError{err}
	}
	ids, err := a.IDs(ctx)
	if err != nil {
		return err
	}
	t := newTable(out)
	t.row("BEGAN", "TOOK", "KIND", "SIZE", "TO RESTORE", "ADDRESS")
	for _, id := range ids {
		m, readErr := a.Manifest(ctx, id)
		if err = errors.Join(err, readErr); errors.Is(readErr, archive.ErrDamaged) {
			continue
		} else if readErr != nil {
			break
		}
		s := backup.Describe(a, m)
		t.row(s.Began.Format(time.RFC3339), seconds(s.Seconds), kindOf(s), humanize.Bytes(uint64(s.Bytes)), humanize.Bytes(uint64(s.RestoreBytes)), s.Address)
	}
	return errors.Join(t.Flush(), err)
}

// describeRemains tells of the account that stays longest in the backups.
func describeRemains(all []backup.Remains) string {
	var until time.Time
	for _, r := range all {
		if r.Error != "" {
			return "Whether the backups still hold anything is not known: " + printable(r.Error)
		} else if r.Until.After(until) {
			until = r.Until
		}
	}
	if until.IsZero() {
		return "It has left the scheduled backups too."
	}
	return fmt.Sprintf("Earlier backups hold it until about %s, but no restore serves it. Run this again to see whether it has left them.", until.Format(time.RFC3339))
}
