package backup

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/bucket"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// With the defaults an erased account has left the backups after 22 days.
const (
	defaultEvery = 24 * time.Hour
	defaultKeep  = 14 * 24 * time.Hour
	// longestChain is about when the apps' rows would all be copied again anyway.
	longestChain = 7 * 24 * time.Hour
	lookEvery    = time.Minute
	longestPause = 30 * time.Minute // between failed backups
)

// Schedule is where and when the cluster backs itself up. The first shard's leader keeps to its own, and
// learns from the archive what is due. So the nodes agree on nothing, and a restored shard brings no schedule along.
type Schedule struct {
	To          string // an address; empty for none
	Every, Keep time.Duration
	Open        bucket.Opener // the real one if nil
}

// Check reports a mistake in the settings.
func (s Schedule) Check() (err error) {
	switch {
	case s.Every < 0 || s.Keep < 0 || s.Every > 0 && s.Every < time.Second:
		return errors.New("backups must be at least a second apart, and cannot be kept for less than no time")
	case s.To != "":
		_, err = bucket.Clean(s.To)
	case s.Every != 0 || s.Keep != 0:
		return errors.New("a schedule of backups needs the address to which they go")
	}
	return err
}

func (s Schedule) withDefaults() Schedule {
	s.To, _ = bucket.Clean(s.To) // Check has passed it.
	s.Every, s.Keep = cmp.Or(s.Every, defaultEvery), cmp.Or(s.Keep, defaultKeep)
	return s
}

// wholeEvery is how old a chain grows. All of it stays until its last backup has expired.
func (s Schedule) wholeEvery() time.Duration { return min(longestChain, s.Keep/2) }

// Status is what a node knows of the schedule.
type Status struct {
	To           string  `json:"to"`
	EverySeconds float64 `json:"every_s"`
	KeepSeconds  float64 `json:"keep_s"`
	// InCharge is set on the node that keeps the schedule. Only that one knows the rest.
	InCharge bool `json:"in_charge"`
	// Newest is the last finished backup. AgeSeconds is the time since it began, or without one, since the cluster first used the archive.
	// Until the archive has answered, it is the time since this node took charge.
	Newest     archive.ID `json:"newest,omitempty"`
	AgeSeconds float64    `json:"age_s,omitempty"`
	Running    bool       `json:"running,omitempty"`
	// Error is why the last backup failed, ListError why the archive may lack some exclusions, and SweepError why expired backups are left.
	Error      string `json:"error,omitempty"`
	ListError  string `json:"list_error,omitempty"`
	SweepError string `json:"sweep_error,omitempty"`

	began, claimed time.Time
}

// Status returns nil if this node has no schedule.
func (s *Source) Status() *Status {
	if s.schedule.To == "" {
		return nil
	}
	var status Status
	s.note(func(now *Status) { status = *now })
	status.To, status.EverySeconds, status.KeepSeconds = s.schedule.To, s.schedule.Every.Seconds(), s.schedule.Keep.Seconds()
	if !status.began.IsZero() {
		status.AgeSeconds = s.date().Sub(status.began).Seconds()
	} else if !status.claimed.IsZero() {
		status.AgeSeconds = time.Since(status.claimed).Seconds()
	}
	return &status
}

func (s *Source) note(change func(*Status)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.status)
}

// Serve is called once the node has carried out any list of exclusions that it began with.
// It returns what keeps the schedule until ctx ends.
func (s *Source) Serve(ctx context.Context) (keepSchedule func()) {
	s.serves.Store(true)
	return func() {
		for s.schedule.To != "" && syncx.Sleep(ctx, time.Second) {
			if lead := s.cluster.Replicas().Lead(0); lead != nil {
				ctx, cancel := syncx.Within(ctx, lead.Context())
				s.note(func(st *Status) { st.InCharge, st.claimed = true, time.Now() })
				var wg sync.WaitGroup
				wg.Go(func() { s.keepHeartbeat(ctx) })
				wg.Go(func() { s.keepLists(ctx) })
				s.keepBackups(ctx)
				wg.Wait()
				cancel()
				s.note(func(st *Status) { *st = Status{} })
			}
		}
	}
}

func (s *Source) keepBackups(ctx context.Context) {
	pauses := backoff.NewExponentialBackOff()
	pauses.InitialInterval, pauses.MaxInterval = time.Second, min(longestPause, s.schedule.Every)
	for pause := time.Duration(0); syncx.Sleep(ctx, pause); {
		var err error
		if pause, err = s.backUpIfDue(ctx); err == nil {
			pauses.Reset()
		} else if pause = pauses.NextBackOff(); ctx.Err() == nil {
			s.log.Error("the scheduled backup has failed, and will be tried again", "err", err)
		}
		s.note(func(st *Status) { st.Running, st.Error = false, textOf(err) })
	}
}

func textOf(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// backUpIfDue returns when to look again.
func (s *Source) backUpIfDue(ctx context.Context) (time.Duration, error) {
	if s.awaitsDate() {
		return time.Second, nil
	}
	a, err := s.archive(ctx, s.schedule.To)
	if err != nil {
		return 0, err
	}
	newest, err := newestOf(ctx, a)
	if err != nil {
		return 0, err
	} else if newest.Cluster == s.cluster.ID() && newest.Loss == nil {
		s.note(func(st *Status) { st.Newest, st.began = newest.ID, newest.Began })
		if left := s.schedule.Every - s.date().Sub(newest.Began).Abs(); left > 0 { // A clock that was ahead must not put backups off.
			return min(left, lookEvery), s.conclude(ctx, a, newest.ID)
		}
	}
	s.note(func(st *Status) { st.Running = true })
	_, err = s.save(ctx, 0, saveRequest{To: a.Address})
	return 0, err
}

// conclude is for a backup whose leader stopped just after the manifest.
func (s *Source) conclude(ctx context.Context, a *archive.Archive, id archive.ID) error {
	if !s.oneBackup.TryAcquire(1) { // The next has begun.
		return nil
	}
	defer s.oneBackup.Release(1)
	return a.Conclude(ctx, id)
}

// newestOf returns a manifest without shards if there is none that can be read.
func newestOf(ctx context.Context, a *archive.Archive) (*archive.Manifest, error) {
	id, err := a.Newest(ctx)
	if id != "" {
		if m, err := a.Manifest(ctx, id); !errors.Is(err, archive.ErrDamaged) {
			return m, err
		}
	}
	return &archive.Manifest{Begun: archive.Begun{ID: id}}, err
}

// archive keeps the last one that it has opened, and so its connections and its credentials.
func (s *Source) archive(ctx context.Context, address string) (*archive.Archive, error) {
	if a := s.opened.Load(); a != nil && a.Address == address {
		return a, nil
	}
	a, err := archive.Open(ctx, s.schedule.Open, address)
	if err == nil {
		s.opened.Store(a)
	}
	return a, err
}

func (s *Source) asWriter() archive.Cluster {
	c := s.cluster
	return archive.Cluster{ID: c.ID(), Origin: c.Origin(), Shards: c.Shards(), RestoredFrom: c.RestoredFrom(), Rewound: c.Rewound(), HeartbeatEvery: s.schedule.heartbeatEvery()}
}
