package larkfeed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
)

func TestNewPostsThatARepairBringsAreAmongTheLatest(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, withApp(Config))
	m.Account("ann").Repair(
		apptest.Write{Path: posts + "/" + atmirror.Rev(time.Now().UnixMicro()<<10).String(), Record: `{"text": "#new"}`},
		apptest.Write{Path: posts + "/3jzfcijpj2z2a", Record: `{"text": "#old"}`},
	)
	page := get[frontPage](t, m, "/larkfeed/top", nil)
	require.Equal(t, []hashtag{{"new", 1}}, page.Hashtags)
	require.Len(t, page.Latest, 1)
}
