package cli

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/bucket"
	"github.com/larkfeed/atmirror/internal/bucket/membucket"
)

func TestOnlyOneExportGetsAFolder(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	for apart := time.Duration(0); apart < 10*time.Second; apart += 300 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			store := &membucket.Bucket{ListLag: 2 * time.Second}
			var got [2]*exportTarget
			var wg sync.WaitGroup
			for i := range got {
				wg.Go(func() { got[i], _ = bucketTarget(t.Context(), store.Open, "s3://bucket/lake", strconv.Itoa(i)) })
				time.Sleep(apart)
			}
			wg.Wait()
			require.True(t, got[0] == nil || got[1] == nil, apart)
			require.True(t, got[0] != nil || apart < 6*time.Second, apart)
		})
	}
}

func TestAnExportsManifestNeverArrivesAfterItsFilesAreDeleted(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	store := new(membucket.Bucket)
	store.Before(func(_ context.Context, verb, key string) error {
		if verb == "Put" && key == manifestName || verb == "Delete" && key == claimPrefix+"a" {
			return errors.New("no answer")
		}
		return nil
	})
	to, err := bucketTarget(t.Context(), store.Open, "s3://bucket/lake", "a")
	require.NoError(t, err)
	rows := filepath.Join(to.dir, "rows")
	require.NoError(t, errors.Join(os.WriteFile(rows, nil, 0o600), os.WriteFile(filepath.Join(to.dir, manifestName), nil, 0o600), to.finished(rows)))
	require.Error(t, to.publish())
	require.NoError(t, to.tidy())
	keys, err := bucket.Keys(t.Context(), store, "")
	require.NoError(t, err)
	require.Equal(t, []string{"rows", claimPrefix + "a"}, keys)
}
