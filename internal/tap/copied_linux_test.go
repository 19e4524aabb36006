package tap

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

func TestALoneNodeOnACopyOfItsDirectoryStopsTapUntilItIsResumed(t *testing.T) {
	t.Parallel()
	dir, copied := t.TempDir(), t.TempDir()
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		t.Skip("this file system keeps no times of birth")
	}
	network, err := sim.Start(t.Context(), sim.Config{Seed: 8, Repos: sim.ReposConfig{Count: 4, MaxRecords: 5}})
	require.NoError(t, err)
	t.Cleanup(network.Close)
	run := func(dir string, use func(*Service)) {
		t.Run("", func(t *testing.T) { use(startOn(t, network, dir)) })
	}
	open := func(s *Service, shard int) error {
		_, err := s.node.OpenConsumer(t.Context(), shard, changelog.Opening{Name: Consumer, Numbered: true})
		return err
	}
	var failures []error
	goesOn := func(s *Service) { failures = append(failures, open(s, 0), open(s, 1)) }
	run(dir, goesOn)
	require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	run(dir, goesOn)
	run(copied, func(s *Service) {
		assert.Eventually(t, func() bool {
			return errors.Is(open(s, 0), changelog.ErrRewound) && errors.Is(open(s, 1), changelog.ErrRewound)
		}, testenv.Patience, 10*time.Millisecond)
		failures = append(failures, s.node.ResumeConsumer(t.Context(), Consumer))
	})
	run(copied, goesOn)
	require.NoError(t, errors.Join(failures...))
}
