package engine

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/version"
)

func TestALoadsPacksStayOutOfTheLogFromVersion8(t *testing.T) {
	for _, v := range []int{version.Seventh, version.Eighth} {
		t.Run(fmt.Sprint(v), func(t *testing.T) {
			w := newWorld(t, sized(63, 2, 20000), quiet, oneShard, atVersion(v))
			w.sound()
			paths, err := filepath.Glob(filepath.Join(w.cfg.Dir, "raft", "*.log"))
			require.NoError(t, err)
			var log []byte
			for _, path := range paths {
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				log = append(log, content...)
			}
			var packs, logged int
			w.eachRow(func(k, value []byte) {
				if k[2] == 'p' && bulk.Wants(k, value) {
					if packs++; bytes.Contains(log, value) {
						logged++
					}
				}
			})
			if require.Greater(t, packs, 50); v == version.Seventh {
				require.Equal(t, packs, logged)
			} else {
				require.Less(t, logged, packs/10, "only a repo's last few may")
			}
		})
	}
}
