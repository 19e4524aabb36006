package virtual

import (
	"context"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// failingQuestions are the ways in which a host begins to fail while questions wait for it.
var failingQuestions = []struct {
	name           string
	code           int
	outage, unlist bool // getRepo fails too, for a while; listRepos fails too, for good
}{
	{name: "502", code: http.StatusBadGateway},
	{name: "503 after an outage", code: http.StatusServiceUnavailable, outage: true},
	{name: "504 with no listing", code: http.StatusGatewayTimeout, unlist: true},
}

func TestQueuedQuestionsThatFailHoldUpNoRepair(t *testing.T) {
	t.Parallel()
	for i, c := range failingQuestions {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			sample(t, i)
			out, err := play(t.Context(), os.Args[0], "TestFailingQuestionsChild", uint64(i), t.TempDir())
			require.NoError(t, err, "%s", out)
		})
	}
}

func TestFailingQuestionsChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m, c := newMirror(ctx, t), failingQuestions[*from]
		defer m.close()
		m.queueQuestions()
		host := m.hosts[0]
		m.with(func() { host.slowStatus, host.fails["getRepoStatus"] = 0, c.code })
		if c.outage {
			m.with(func() { host.fails[""] = c.code })
			time.Sleep(2 * time.Minute)
			m.with(func() { clear(host.asked) })
			time.Sleep(5 * time.Minute)
			m.with(func() {
				require.LessOrEqual(t, host.asked["getRepoStatus"]+host.asked["getRepo"]+host.asked["listRepos"], 5, "a host that is down gets only probes")
				host.fails[""] = 0
			})
			time.Sleep(2 * time.Minute) // The next two probes may be questions.
		}
		m.with(func() { host.fails["listRepos"] = pick(c.unlist, c.code, 0) })
		time.Sleep(time.Minute)
		m.silently(func() { m.commit(m.people[0]) })
		m.with(func() { m.commit(m.people[pick(c.unlist, 0, 20)]) }) // The gap shows, or a listing follows.
		time.Sleep(90 * time.Second)
		require.NoError(t, m.wrongs())
	})
}

// queueQuestions loads the mirror, and returns once many questions wait for its first host.
func (m *mirror) queueQuestions() {
	m.grow(120)
	m.load()
	host, before := m.hosts[0], 0
	m.with(func() { host.slowStatus, before = 3*time.Second, host.asked["getRepoStatus"] })
	for begun := false; !begun; time.Sleep(100 * time.Millisecond) {
		m.with(func() { begun = host.asked["getRepoStatus"] > before+1 })
	}
}

// See journal/bugs/listing-keeps-a-sick-host-asked.md.
func TestAHostThatServesOnlyItsListingIsLeftAlone(t *testing.T) {
	t.Parallel()
	out, err := play(t.Context(), os.Args[0], "TestOnlyAListingChild", 0, t.TempDir())
	require.NoError(t, err, "%s", out)
}

func TestOnlyAListingChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m := newMirror(ctx, t)
		defer m.close()
		m.queueQuestions()
		host := m.hosts[0]
		m.with(func() {
			host.slowStatus, host.fails["getRepoStatus"], host.fails["getRepo"] = 0, http.StatusBadGateway, http.StatusBadGateway
			clear(host.asked)
		})
		time.Sleep(4 * time.Minute)
		m.with(func() { require.Less(t, host.asked["getRepoStatus"], 50) })
	})
}

func TestAHostWithoutGetRepoStatusIsAskedOnceAboutEachAccount(t *testing.T) {
	t.Parallel()
	out, err := play(t.Context(), os.Args[0], "TestStandInChild", 0, t.TempDir())
	require.NoError(t, err, "%s", out)
}

func TestStandInChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m := newMirror(ctx, t)
		defer m.close()
		m.grow(240)
		host := m.hosts[0]
		host.allActive, host.fails["getRepoStatus"] = true, http.StatusNotImplemented
		m.load()
		m.silently(func() { m.setStatus(m.people[0], "takendown") })
		time.Sleep(8 * time.Minute)
		require.NoError(t, m.wrongs())
		m.with(func() {
			require.GreaterOrEqual(t, host.asked["getLatestCommit"], 120)
			require.Less(t, host.asked["getRepoStatus"], 50)
		})
	})
}

// A host calls an account active, and refuses its export. Only the export's header can show that this is over.
func TestARefusedExportIsAskedForOnlyNowAndThen(t *testing.T) {
	t.Parallel()
	out, err := play(t.Context(), os.Args[0], "TestRefusedExportChild", 0, t.TempDir())
	require.NoError(t, err, "%s", out)
}

func TestRefusedExportChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m := newMirror(ctx, t)
		defer m.close()
		m.people[2].status = "deactivated" // So the listing itself is not in doubt.
		m.load()
		p := m.people[0]
		m.silently(func() {
			p.host.refuses = p
			m.commit(p)
			clear(p.host.asked)
		})
		for range 20 * 2 {
			time.Sleep(30 * time.Second)
			m.with(func() { m.commit(m.people[4]) }) // A listing follows each.
		}
		require.False(t, m.serves(p))
		m.with(func() {
			require.Greater(t, p.host.asked["listRepos"], 40)
			require.LessOrEqual(t, p.host.asked["getRepo"], 2+6, "two fetches four minutes apart, and from four minutes later a header every two")
		})
	})
}

// oddHosts answer some methods in a way that says nothing.
var oddHosts = []story{{"a web page for getRepoStatus", func(m *mirror) {
	m.answerWithPages("getRepoStatus")
}}, {"a web page for both status methods", func(m *mirror) {
	m.answerWithPages("getRepoStatus", "getLatestCommit")
}}, {"web pages for a while, and no export", func(m *mirror) {
	m.loseBehindPages()
}}, {"a limiter with no burst, and a short outage", func(m *mirror) {
	var down bool
	var last time.Time
	p := m.behind(func(string, *http.Request) int {
		if down || time.Since(last) < 100*time.Millisecond {
			return http.StatusServiceUnavailable
		}
		last = time.Now()
		return 0
	})
	m.with(func() { m.setStatus(p, "deactivated") })
	m.converge()
	m.with(func() {
		down = true
		m.setStatus(p, "")
	})
	time.Sleep(5 * time.Second)
	m.with(func() { down = false })
	time.Sleep(time.Minute)
	require.NoError(m.t, m.wrongs())
}}, {"502 for getRepoStatus, and for any account that it lacks", func(m *mirror) {
	var broken bool
	p := m.behind(func(method string, r *http.Request) int {
		return pick(broken && (method == "getRepoStatus" || method == "getRepo" && m.find(r.FormValue("did")) == nil), http.StatusBadGateway, 0)
	})
	m.with(func() { m.grow(120) })
	m.converge()
	m.with(func() {
		broken = true
		for i := len(m.people) - 2; i > 16; i -= 2 {
			m.setStatus(m.people[i], "deactivated")
		}
	})
	time.Sleep(3 * time.Minute)
	m.silently(func() { m.commit(p) })
	m.with(func() { m.commit(p) })
	time.Sleep(30 * time.Second)
	require.NoError(m.t, m.differs(p))
	m.with(func() { broken = false })
}}, {"500 for everything across a restart, and a new account that is not listed", func(m *mirror) {
	m.growInOutage(http.StatusInternalServerError)
}}, {"the same with 404", func(m *mirror) {
	m.growInOutage(http.StatusNotFound)
}}, {"five seconds of web pages in a round of questions, and exports that ignore status", func(m *mirror) {
	var from time.Time
	m.hosts[0] = m.serve(func(s *server, method string, r *http.Request) (int, any) {
		if method == "getRepoStatus" && s.asked[method] == 2 {
			from = time.Now()
		}
		if p := m.find(r.FormValue("did")); time.Since(from) < 5*time.Second {
			return http.StatusOK, []byte("<html>Back soon.</html>")
		} else if method == "getRepo" && p != nil {
			return http.StatusOK, p.Export()
		}
		return m.asHost(s, method, r)
	})
	m.hosts[0].allActive = true
	m.grow(60)
	m.load()
	m.silently(func() {
		for i := 12; i < 60; i += 6 {
			m.setStatus(m.people[i], "deactivated")
		}
	})
	time.Sleep(4 * time.Minute)
	require.NoError(m.t, m.wrongs())
}}, {"a listing that always fails, a restart, and a silent new account", func(m *mirror) {
	m.load()
	m.with(func() { m.hosts[0].fails["listRepos"], m.relays[0].fails["listRepos"] = 500, http.StatusNotImplemented })
	m.start()
	time.Sleep(5 * time.Second)
	m.with(func() { m.grow(len(m.people) + 1) })
}}}

func (m *mirror) growInOutage(code int) {
	m.load()
	m.with(func() {
		m.hosts[0].unlisted, m.hosts[0].fails[""], m.relays[0].fails["listRepos"] = true, code, http.StatusNotImplemented
	})
	m.start()
	time.Sleep(5 * time.Second)
	m.with(func() { m.grow(len(m.people) + 1) })
	time.Sleep(100 * time.Second)
	m.with(func() { m.hosts[0].fails[""] = 0 })
}

// behind loads a new host, which answers with fail's code unless that is 0, and returns one of its accounts.
func (m *mirror) behind(fail func(method string, r *http.Request) int) *person {
	m.hosts[0] = m.serve(func(s *server, method string, r *http.Request) (int, any) {
		if code := fail(method, r); code != 0 {
			return code, nil
		}
		return m.asHost(s, method, r)
	})
	m.grow(len(m.people) + 2)
	m.load()
	return m.people[len(m.people)-2]
}

// answerWithPages has an account leave, return and be deleted at a host that gives a web page for some methods, and for a while for all.
func (m *mirror) answerWithPages(methods ...string) {
	var closed bool
	front := m.serve(func(s *server, method string, r *http.Request) (int, any) {
		if closed || slices.Contains(methods, method) {
			return http.StatusOK, []byte("<html>Hello</html>")
		}
		return m.asHost(s, method, r)
	})
	m.hosts[0] = front
	m.grow(len(m.people) + 4)
	m.load()
	p := m.people[len(m.people)-2]
	m.with(func() { m.setStatus(p, "deactivated") })
	m.converge()
	m.with(func() {
		closed = true
		m.setStatus(p, "")
	})
	time.Sleep(time.Minute)
	require.False(m.t, m.serves(p), "the host has confirmed nothing")
	m.with(func() { closed = false })
	m.converge()
	m.silently(func() { m.setStatus(p, deleted) })
}

// loseBehindPages has a host deny its exports during maintenance, while one repo needs a repair and another a question.
func (m *mirror) loseBehindPages() {
	var unwell bool
	m.hosts[0] = m.serve(func(s *server, method string, r *http.Request) (int, any) {
		if unwell && method == "getRepo" {
			return http.StatusBadRequest, map[string]any{"error": "RepoNotFound"}
		} else if unwell {
			return http.StatusOK, []byte("<html>Back soon.</html>")
		}
		return m.asHost(s, method, r)
	})
	m.grow(len(m.people) + 4)
	m.load()
	behind, hidden := m.people[len(m.people)-2], m.people[len(m.people)-4]
	m.silently(func() {
		unwell = true
		m.commit(behind)
	})
	m.with(func() {
		m.commit(behind)
		m.setStatus(hidden, "deactivated")
	})
	time.Sleep(10 * time.Minute)
	require.True(m.t, m.serves(behind) && m.info(hidden).Loaded)
	m.with(func() { unwell = false })
}

func TestOddHosts(t *testing.T) {
	t.Parallel()
	for i, s := range oddHosts {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			sample(t, i)
			out, err := play(t.Context(), os.Args[0], "TestOddHostChild", uint64(i), t.TempDir())
			require.NoError(t, err, "%s", out[:min(len(out), 4<<10)])
		})
	}
}

func TestOddHostChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m := newMirror(ctx, t)
		defer m.close()
		oddHosts[*from].play(m)
		m.converge()
	})
}
