package virtual

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/backup/archive"
)

func TestAFastClockExpiresNoBackups(t *testing.T) {
	playSeeds(t, "TestBackupDateChild", 1)
}

func TestBackupDateChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		const jump = 20 * time.Minute
		var ahead atomic.Int64
		a.serveOnlyTheDate(func() time.Duration { return time.Duration(ahead.Load()) })
		a.size, a.cfg.Backups.To, a.cfg.Backups.Every, a.cfg.Backups.Keep = 1, folder, 10*time.Minute, 15*time.Minute
		a.found("")
		time.Sleep(time.Minute)
		a.save()
		kept := &archive.Archive{Bucket: a.bucket, Address: folder}
		before, err := kept.IDs(a.ctx)
		require.NoError(a.t, err)
		require.Len(a.t, before, 2)

		a.killAll()
		time.Sleep(jump)
		ahead.Store(int64(jump))
		a.boot(0)
		time.Sleep(2 * time.Minute)
		a.save()
		after, err := kept.IDs(a.ctx)
		require.NoError(a.t, err)
		require.Subset(a.t, after, before)
		require.Len(a.t, after, 3)
		require.WithinDuration(a.t, time.Now().Add(-jump), after[2].Time(), time.Minute)
	})
}
