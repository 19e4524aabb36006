package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/store"
)

func TestNoHostIsNamedLikeTheSeed(t *testing.T) {
	for _, endpoint := range []string{store.SeedHost, "//" + store.SeedHost, "http://" + store.SeedHost, "https://" + store.SeedHost} {
		name, _ := hosts.Name(endpoint)
		require.NotEqual(t, store.SeedHost, name)
		k := store.Shard(0).LabelKey(0).Clip()
		require.NotEqual(t, k.Host(store.SeedHost), k.Host(name), "their queues have the same keys")
	}
}
