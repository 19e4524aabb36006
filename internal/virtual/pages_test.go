package virtual

import (
	"context"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pageForms are what a host that denies its exports gives for other methods. With no code, it answers as a well one does.
var pageForms = []struct {
	name         string
	status, last int
	listsNone    bool
}{
	{"both are pages", http.StatusOK, http.StatusOK, false},
	{"getLatestCommit denies it too", http.StatusOK, http.StatusBadRequest, false},
	{"the listing is empty", http.StatusOK, http.StatusOK, true},
	{"only getLatestCommit is a page", http.StatusNotFound, http.StatusOK, false},
	{"both are pages with status 404", http.StatusNotFound, http.StatusNotFound, false},
}

func playPageForm(t *testing.T, form int) {
	out, err := play(t.Context(), os.Args[0], "TestPageFormChild", uint64(form), t.TempDir()) //nolint:gosec // It is an index.
	require.NoError(t, err, "%s", out)
}

func TestADenialAmongWebPagesHidesAndDoesNotPurge(t *testing.T) {
	t.Parallel()
	for i, form := range pageForms[:4] {
		t.Run(form.name, func(t *testing.T) { t.Parallel(); playPageForm(t, i) })
	}
}

func TestADenialAmongErrorPagesDoesNotPurge(t *testing.T) {
	t.Parallel()
	playPageForm(t, 4)
}

func TestPageFormChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m := newMirror(ctx, t)
		defer m.close()
		form, unwell := pageForms[*from], false
		m.hosts[0] = m.serve(func(s *server, method string, r *http.Request) (int, any) {
			code := map[string]int{"getRepo": http.StatusBadRequest, "getRepoStatus": form.status, "getLatestCommit": form.last}[method]
			switch {
			case !unwell || code == 0:
				return m.asHost(s, method, r)
			case code == http.StatusBadRequest:
				return code, map[string]any{"error": "RepoNotFound"}
			}
			return code, []byte("<html>Back soon.</html>")
		})
		m.grow(len(m.people) + 2)
		p := m.people[len(m.people)-2]
		if !form.listsNone {
			m.choose(p)
		}
		m.load()
		m.with(func() { unwell, p.host.unlisted = true, form.listsNone })
		time.Sleep(pick(form.listsNone, 20*time.Minute, 10*time.Minute))
		require.True(t, m.info(p).Loaded, "it was purged")
		require.False(t, m.serves(p), "its host denies it")
		m.with(func() { unwell, p.host.unlisted = false, false })
		m.converge()
	})
}

func TestASilentDeletionIsFoundAtAHostWithPagesAndNoListing(t *testing.T) {
	t.Parallel()
	out, err := play(t.Context(), os.Args[0], "TestPagesAndNoListingChild", 0, t.TempDir())
	require.NoError(t, err, "%s", out)
}

func TestPagesAndNoListingChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m := newMirror(ctx, t)
		defer m.close()
		m.hosts[0] = m.serve(func(s *server, method string, r *http.Request) (int, any) {
			if method == "getRepoStatus" || method == "getLatestCommit" {
				return http.StatusOK, []byte("<html>Hello</html>")
			}
			return m.asHost(s, method, r)
		})
		m.hosts[0].fails["listRepos"] = http.StatusNotImplemented
		m.grow(len(m.people) + 2)
		p := m.people[len(m.people)-2]
		m.load()
		m.silently(func() { m.setStatus(p, deleted) })
		time.Sleep(10 * time.Minute)
		require.False(t, m.serves(p), "it is still served")
	})
}
