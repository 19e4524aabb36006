package server

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/bucket"
	"github.com/larkfeed/atmirror/internal/erasure"
)

// NotBackedUp names the error of an order that is in force, but that a restore could still undo.
const NotBackedUp = "NotBackedUp"

// BackupOrder asks the nodes to upload a backup.
type BackupOrder struct {
	To    string `json:"to"`
	Whole bool   `json:"whole"`
	// TakeOver first takes the folder from any other cluster of this mirror.
	TakeOver bool `json:"take_over,omitempty"`
}

func (s *Server) saveBackup(r *http.Request) (any, error) {
	var order BackupOrder
	if err := httpjson.Read(r, &order); err != nil {
		return nil, err
	}
	to, err := bucket.Clean(order.To)
	if err != nil {
		return nil, httpjson.BadRequest("%v", err)
	} else if order.TakeOver {
		if err := s.node.Backups().TakeOver(r.Context(), to); err != nil {
			return nil, err
		}
	}
	return s.node.Backups().Save(r.Context(), to, order.Whole)
}

// ErasureReport adds the scheduled backups, once the nodes are done.
type ErasureReport struct {
	erasure.Report
	Backups *backup.Remains `json:"backups,omitempty"`
}

func (s *Server) erasureReport(ctx context.Context, did string) (any, error) {
	report, err := s.node.Erasures().Report(ctx, did)
	if err != nil || !report.Done {
		return report, err
	}
	return ErasureReport{report, s.node.Backups().RemainsOf(ctx, did)}, nil
}

// Backups returns what the node that keeps the schedule says of it. It is zero if there is no such node.
func (s *Status) Backups() backup.Status {
	for _, n := range s.Nodes {
		if n.Backups != nil && n.Backups.InCharge {
			return *n.Backups
		}
	}
	return backup.Status{}
}

// backupOld leaves a backup as long to finish as it has to wait for its turn.
func backupOld(s *Status, raise raiser) {
	b := s.Backups()
	raise(b.AgeSeconds > 2*b.EverySeconds, "no backup that began in the last %v has reached %s", time.Duration(b.AgeSeconds)*time.Second, b.To)
}

func backupFailing(s *Status, raise raiser) {
	b := s.Backups()
	raise(b.Error != "", "the last backup failed, and will be tried again: %s", b.Error)
	raise(b.ListError != "", "erasures and hidings are not reaching the backups' store, so a restore could undo them: %s", b.ListError)
	raise(b.SweepError != "", "expired backups could not be deleted: %s", b.SweepError)
	schedules := map[string]bool{}
	for _, n := range s.Nodes {
		own := cmp.Or(n.Backups, new(backup.Status))
		schedules[fmt.Sprint(own.To, own.EverySeconds, own.KeepSeconds)] = true
	}
	raise(len(schedules) > 1, "the nodes have different schedules of backups, and which one is kept changes with the first shard's leader")
}

func (out metricSink) backups(s *Status) {
	if b := s.Backups(); b.Newest != "" {
		out.gauge("cluster_backup_age_seconds", "Time since the last finished backup began.", b.AgeSeconds)
	}
}
