package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

func TestChangesGoTogetherUnlessARangeIsDeleted(t *testing.T) {
	mixed, want := Shard(1).NewWrites(), Shard(1).NewWrites()
	for n := range uint32(3) {
		mixed.PutChange(uint64(n), []byte("entry"))
		mixed.PutLoad(Load{Number: 3 - n})
		want.PutLoad(Load{Number: 3 - n})
	}
	for n := range uint64(3) {
		want.PutChange(n, []byte("entry"))
	}
	mixed.DeleteChange(1)
	want.DeleteChange(1)
	require.Equal(t, want.Repr(), ChangesTogether(mixed.Repr()))

	changes := Shard(1).Key(kv.TagChange)
	mixed.DeleteRange(changes, changes.End())
	require.Equal(t, mixed.Repr(), ChangesTogether(mixed.Repr()))
}
