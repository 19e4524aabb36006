package replica

import (
	"log/slog"
	"os"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestOpeningWaitsWhileTooManyFilesAreOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusals := 0
		fs := WaitForSpace(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if refusals == 0 {
				return nil
			}
			refusals--
			return &os.PathError{Op: "open", Path: op.Path, Err: syscall.EMFILE}
		})), slog.New(slog.DiscardHandler))
		for _, open := range []func() (vfs.File, error){
			func() (vfs.File, error) { return fs.Create("f", vfs.WriteCategoryUnspecified) },
			func() (vfs.File, error) { return fs.Open("f") },
			func() (vfs.File, error) { return fs.OpenReadWrite("f", vfs.WriteCategoryUnspecified) },
			func() (vfs.File, error) { return fs.OpenDir("") },
		} {
			refusals = 3
			f, err := open()
			require.NoError(t, err)
			require.Zero(t, refusals)
			require.NoError(t, f.Close())
		}
	})
}
