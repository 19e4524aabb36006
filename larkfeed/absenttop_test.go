package larkfeed

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/apptest"
)

func TestPostsThatTheMirrorLacksDoNotEmptyTheFrontPage(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, withApp(Config))
	ann, bob := m.Account("ann"), m.Account("bob")
	hello := ann.Create(posts, `{"text": "hello"}`)
	for i := range 60 {
		absent := about(fmt.Sprintf("at://did:web:elsewhere.example.com/%s/%d", posts, i))
		bob.Put(pathAgo(likes, 0), absent)
		bob.Put(pathAgo(reposts, 0), absent)
	}
	bob.Put(pathAgo(likes, 0), about(hello))

	top := get[frontPage](t, m, "/larkfeed/top", nil).Top
	require.Len(t, top, 1)
	require.Equal(t, hello, top[0].URI)
}
