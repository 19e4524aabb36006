package table

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
)

type oneFile string

func (f oneFile) Create() (*os.File, error)  { return os.Create(string(f)) }
func (oneFile) Finish(*os.File, int64) error { return nil }

func TestNoFileHasAPageIndexWithoutBounds(t *testing.T) {
	for _, rows := range []int{0, 10, groupRows + 10} {
		name := filepath.Join(t.TempDir(), "a")
		table := New(oneFile(name), struct {
			CID string `parquet:"cid"`
		}{}, Compression(false))
		require.NoError(t, table.Open())
		for i := range rows {
			if table.AddStrings(fmt.Sprint(i)); i%10 == 9 {
				require.NoError(t, table.Flush())
			}
		}
		require.NoError(t, table.Close())
		file, err := os.Open(name)
		require.NoError(t, err)
		info, err := file.Stat()
		require.NoError(t, err)
		parsed, err := parquet.OpenFile(file, info.Size())
		require.NoError(t, err)
		require.Empty(t, parsed.ColumnIndexes())
		require.EqualValues(t, rows, parsed.NumRows())
		require.NoError(t, file.Close())
	}
}
