package sim

import (
	"bytes"
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/atproto/atdata"
	indigo "github.com/bluesky-social/indigo/atproto/repo"
	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"
)

// tell describes the stream as a strict consumer of one repo sees it, one word a message.
func tell(t *testing.T, r Repo, messages []message) string {
	t.Helper()
	held, _ := r.Base()
	var words []string
	for _, m := range messages {
		word := strings.TrimPrefix(m.kind, "#")
		rev, _ := ParseRev(m.Rev)
		_, isTrue := r.Commit(rev)
		switch m.kind {
		case "#account":
			if !m.Active {
				word = m.Status
			}
		case "#sync":
			if isTrue {
				held = rev
			}
		case "#commit":
			switch commit, err := verifyCommit(t.Context(), resolver(r.net), m); {
			case err != nil || commit.TooBig:
				word = "bad"
			case !isTrue:
				word = "untrue"
			case rev <= held:
				word = "old"
			case commit.Since != nil && *commit.Since != held.String():
				word = "gap"
			default:
				held = rev
			}
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}

const soon = Duration(time.Nanosecond)

// Each fault is followed by one ordinary commit, if the account is able to make it.
func TestWhatRepoFaultsSend(t *testing.T) {
	cases := []struct {
		fault          Fault
		stream, damage string
	}{
		{Fault{Kind: "commits", Count: 2, For: soon}, "commit commit commit", ""},
		{Fault{Kind: "drop"}, "gap", "drop"},
		{Fault{Kind: "lose-last"}, "gap", "lose-last"},
		{Fault{Kind: "duplicate"}, "commit old commit", ""},
		{Fault{Kind: "reorder"}, "gap commit gap", "reorder reorder"},
		{Fault{Kind: "garbage-frame", Count: 8}, strings.Repeat("garbage commit ", 8) + "commit", ""},
		{Fault{Kind: "tamper-signature"}, "bad gap", "tamper-signature"},
		{Fault{Kind: "tamper-ops"}, "bad gap", "tamper-ops"},
		{Fault{Kind: "tamper-blocks"}, "bad gap", "tamper-blocks"},
		{Fault{Kind: "forge"}, "bad commit commit", ""},
		{Fault{Kind: "future-rev"}, "untrue commit commit", ""},
		{Fault{Kind: "missing-record"}, "bad gap", "missing-record"},
		{Fault{Kind: "create-delete"}, "bad gap", "create-delete"},
		{Fault{Kind: "no-prev-data"}, "bad gap", "no-prev-data"},
		{Fault{Kind: "no-proofs"}, "bad gap", "no-proofs"},
		{Fault{Kind: "too-big"}, "bad gap", "too-big"},
		{Fault{Kind: "odd-record", Count: 4}, "commit commit commit commit commit", ""},
		{Fault{Kind: "float-record"}, "commit commit", ""},
		{Fault{Kind: "huge-record"}, "gap", "huge-record"},
		{Fault{Kind: "new-fields"}, "commit commit", ""},
		{Fault{Kind: "unknown-message"}, "garbage garbage garbage  info commit", ""},
		{Fault{Kind: "empty-commit"}, "commit commit", ""},
		{Fault{Kind: "big-commit"}, "commit commit", ""},
		{Fault{Kind: "deactivate", For: soon}, "deactivated account identity sync commit", ""},
		{Fault{Kind: "takedown", For: soon}, "takendown account identity sync commit", ""},
		{Fault{Kind: "suspend", For: soon, Silent: true}, "commit", "suspend suspend"},
		{Fault{Kind: "delete", For: soon}, "deleted account identity sync commit", ""},
		{Fault{Kind: "tombstone", For: soon}, "deleted identity identity account identity sync commit", ""},
		{Fault{Kind: "change-handle"}, "identity commit", ""},
		{Fault{Kind: "rotate-key"}, "identity sync commit", ""},
		{Fault{Kind: "rotate-key", Silent: true}, "gap", "rotate-key rotate-key"},
		{Fault{Kind: "retired-key"}, "identity sync bad commit", ""},
		{Fault{Kind: "rotate-back"}, "identity sync commit", ""},
		{Fault{Kind: "migrate", For: soon}, "account identity sync commit commit", ""},
		{Fault{Kind: "migrate-stay-active", For: soon, Silent: true}, "gap", "migrate-stay-active drop"},
		{Fault{Kind: "sync"}, "sync commit", ""},
		{Fault{Kind: "sync-reset"}, "sync commit", "sync-reset"},
		{Fault{Kind: "rewrite", Count: 500, Silent: true}, "gap", "rewrite"},
		{Fault{Kind: "rollback", For: soon}, "commit commit sync gap gap", "rollback rollback"},
		{Fault{Kind: "replay-delete"}, "deleted commit", "replay-delete"},
		{Fault{Kind: "relay-inactive", For: soon}, "deactivated gap", "relay-inactive relay-inactive"},
		{Fault{Kind: "short-rev", For: soon}, "bad gap gap", "short-rev short-rev"},
		{Fault{Kind: "bad-key", For: soon}, "bad gap gap", "bad-key bad-key"},
		{Fault{Kind: "listed-rev"}, "commit", ""},
	}
	for _, c := range cases {
		t.Run(c.fault.Kind, func(t *testing.T) {
			n := mustStart(t, small())
			stream := subscribe(t, n.RelayURL(), "")
			c.fault.Repo = "1"
			r := mustInject(t, n, c.fault)
			awaitUndone(n)
			require.Positive(t, lastReport(n).Fired)
			require.Equal(t, r.Index, lastReport(n).Repos[0])
			mustInject(t, n, Fault{Kind: "commits", Repo: "1"})

			require.Equal(t, c.stream, tell(t, r, stream.drain(n)))
			var damage []string
			for _, e := range r.History(0) {
				damage = append(damage, strings.Fields(e.Damage)...)
			}
			require.Equal(t, c.damage, strings.Join(damage, " "))
			require.Empty(t, r.State().Unverifiable)
			requireExportIsTruth(t, r)
		})
	}
}

func TestOddRecordsBreakTheDataModel(t *testing.T) {
	n := mustStart(t, small())
	r := mustInject(t, n, Fault{Kind: "odd-record", Repo: "1", Count: 5})
	records, _ := r.Records(r.State().Rev)
	var odd [][]byte
	for record := range records {
		if record.Odd {
			odd = append(odd, bytes.Clone(record.Bytes))
		} else {
			_, err := atdata.UnmarshalCBOR(record.Bytes)
			require.NoError(t, err)
		}
	}
	require.Len(t, odd, 5)
	for i, mark := range []string{"odd\xfb", " \xff\xfe", " \x00", strings.Repeat("\x81", 1000), "\x1819"} {
		require.Contains(t, string(odd[i]), mark)
	}
}

func TestNewAccounts(t *testing.T) {
	for _, kind := range []string{"create", "create-web", "create-counter-revs"} {
		t.Run(kind, func(t *testing.T) {
			n := mustStart(t, small())
			stream := subscribe(t, n.RelayURL(), "")
			mustInject(t, n, Fault{Kind: kind, Host: "1"})
			r := n.Repo(n.NumRepos() - 1)
			found, ok := n.Lookup(r.DID())
			require.True(t, ok)
			require.Equal(t, r, found)
			require.Contains(t, listAll(t, n.hosts[1].URL, 7), r.DID())
			require.Equal(t, kind == "create-counter-revs", syntax.TID(r.State().Rev.String()).Time().Year() == 1970)
			if port, ok := strings.CutPrefix(r.DID(), "did:web:localhost%3A"); ok {
				require.Equal(t, r.DID(), decode[object](t, get(t, "http://127.0.0.1:"+port+"/.well-known/did.json"))["id"])
				require.Equal(t, http.StatusOK, get(t, r.url("getRepo")).status)
				require.Equal(t, http.StatusNotFound, get(t, n.DirectoryURL()+"/"+r.DID()).status)
				return
			}
			require.Equal(t, "identity account commit sync commit commit", tell(t, r, stream.drain(n)))
			requireExportIsTruth(t, r)
		})
	}
}

func TestInactiveAccountsAreNotServed(t *testing.T) {
	for kind, name := range map[string]string{
		"deactivate": "RepoDeactivated", "takedown": "RepoTakendown", "suspend": "RepoSuspended",
		"delete": "RepoNotFound", "tombstone": "RepoNotFound",
	} {
		n := mustStart(t, small())
		r := mustInject(t, n, Fault{Kind: kind, Repo: "1"})
		require.Equal(t, name, decode[object](t, get(t, r.url("getRepo")))["error"])
		entry, listed := listAll(t, n.hosts[0].URL, 1000)[r.DID()]
		require.Equal(t, name != "RepoNotFound", listed)
		if listed {
			require.Equal(t, r.State().Status, entry.Status)
			require.Equal(t, false, decode[object](t, get(t, r.url("getRepoStatus")))["active"])
		}
		require.Equal(t, r.State().Status, listAll(t, n.RelayURL(), 1000)[r.DID()].Status)
		mustInject(t, n, Fault{Kind: "relay-lists-active"})
		require.NotContains(t, listAll(t, n.RelayURL(), 1000), r.DID())
		require.Equal(t, kind == "tombstone", get(t, n.DirectoryURL()+"/"+r.DID()).status == http.StatusNotFound)
		mustInject(t, n, Fault{Kind: "activate", Repo: "1"})
		requireExportIsTruth(t, r)
	}
}

func TestMigrationKeepsTheOldCommitUntilTheFirstWrite(t *testing.T) {
	n := mustStart(t, small())
	stream, oldURL := subscribe(t, n.RelayURL(), ""), n.Repo(1).url("getRepo")
	r := mustInject(t, n, Fault{Kind: "migrate", Repo: "1", For: Duration(time.Hour)})
	require.Equal(t, State{Rev: r.State().Rev, Status: StatusActive, Host: 1, Unverifiable: "migrate"}, r.State())
	require.Equal(t, "RepoDeactivated", decode[object](t, get(t, oldURL))["error"])

	sync := stream.drain(n)[2]
	commit, _, err := indigo.LoadCommitFromCAR(t.Context(), bytes.NewReader(sync.Blocks))
	require.NoError(t, err)
	require.Greater(t, sync.Rev, commit.Rev)
	require.Equal(t, sync.Rev, listAll(t, n.hosts[1].URL, 1000)[r.DID()].Rev)
	_, _, err = loadExport(t.Context(), n, get(t, r.url("getRepo")).body)
	require.ErrorContains(t, err, "signature")

	mustInject(t, n, Fault{Kind: "commits", Repo: "1"})
	require.Greater(t, r.State().Rev.String(), sync.Rev)
	requireExportIsTruth(t, r)
}

func TestExportFaults(t *testing.T) {
	for kind, verdict := range map[string]string{
		"export-tear": "missing", "export-cut": "broken off", "export-cut-between": "missing", "export-stale": "old",
		"export-dead-blocks": "true", "export-hang": "broken off", "export-trickle": "broken off",
		"export-501": "501", "export-redirect": "true",
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			cfg := small()
			cfg.Repos.BigRecords = 200
			n := mustStart(t, cfg)
			stream := subscribe(t, n.RelayURL(), "")
			r := mustInject(t, n, Fault{Kind: kind, Repo: "big", Name: "it"})
			require.Equal(t, "commit gap", tell(t, r, stream.drain(n)))
			require.Zero(t, lastReport(n).Fired, "no export has met the fault yet")

			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			if kind == "export-hang" || kind == "export-trickle" {
				go func() { <-n.Fired("it"); time.AfterFunc(100*time.Millisecond, cancel) }()
			}
			got := "true"
			if reply, err := fetch(ctx, r.url("getRepo")); err != nil {
				got = "broken off"
			} else if reply.status == http.StatusNotImplemented {
				got = "501"
			} else if rev, records, err := loadExport(t.Context(), n, reply.body); err != nil {
				got = "missing"
			} else if rev < r.State().Rev.String() {
				got = "old"
			} else {
				require.Equal(t, trueRecords(t, r, r.State().Rev), records)
				require.Equal(t, kind == "export-dead-blocks", len(reply.body) > 200*1000)
			}
			require.Equal(t, verdict, got)
			require.EqualValues(t, 1, lastReport(n).Fired)
			require.Equal(t, kind == "export-dead-blocks", n.hosts[0].Requests()[0].Whole)
			requireExportIsTruth(t, r)
		})
	}
}

func TestHostAndDirectoryOutages(t *testing.T) {
	for kind, status := range map[string]int{
		"host-down": 503, "host-reset": 0, "host-hang": 0, "host-no-latest-commit": 500,
		"directory-down": 503, "directory-lookup-500": 500,
	} {
		n := mustStart(t, small())
		mustInject(t, n, Fault{Kind: kind, Host: "0", Name: "it"})
		url := n.Repo(1).url("getLatestCommit")
		if strings.HasPrefix(kind, "directory") {
			url = n.DirectoryURL() + "/" + n.Repo(1).DID()
		}
		ctx, cancel := context.WithCancel(t.Context())
		if kind == "host-hang" {
			go func() { <-n.Fired("it"); cancel() }()
		}
		reply, _ := fetch(ctx, url)
		cancel()
		require.Equal(t, status, reply.status, kind)
		require.Positive(t, lastReport(n).Fired, kind)
		require.Equal(t, http.StatusOK, get(t, n.Repo(39).url("getLatestCommit")).status, "the other host is spared")
	}
}

func TestAnEarlyFaultWaitsForItsFirstClient(t *testing.T) {
	cfg := small()
	cfg.Faults = []Fault{{Kind: "host-down", Host: "0", Early: true, For: soon}}
	n := mustStart(t, cfg)
	require.Equal(t, http.StatusOK, get(t, n.Repo(39).url("getLatestCommit")).status, "the other host is spared")
	require.Equal(t, http.StatusServiceUnavailable, get(t, n.Repo(1).url("getLatestCommit")).status)
	awaitUndone(n)
	require.Equal(t, http.StatusOK, get(t, n.Repo(1).url("getLatestCommit")).status)
}

func TestScheduleFromTOML(t *testing.T) {
	var cfg Config
	require.NoError(t, toml.NewDecoder(strings.NewReader(`
		repos = { count = 50, max_records = 20, active = 5 }
		hosts = [{ count = 1, limit = 1000, window = "10s" }, { count = 1, lax = "no-proofs" }]
		traffic = [{ rate = 10000, for = "50ms" }, { for = "1ms" }]
		faults = [
			{ kind = "drop", share = 0.1, early = true },
			{ kind = "lose-last", name = "loss", at = "5ms" },
			{ kind = "takedown", after = "loss", repo = "same" },
			{ kind = "change-handle", every = "10ms", until = "35ms" },
			{ kind = "host-mute", host = "0", at = "1ms", for = "1ms" },
		]`)).DisallowUnknownFields().Decode(&cfg))
	n := mustStart(t, cfg)
	require.NoError(t, n.Play(t.Context()))
	require.Error(t, n.Play(t.Context()))

	reports := n.Faults()
	require.InDelta(t, 50, reports[0].Fired, 25)
	require.Equal(t, reports[1].Repos, reports[2].Repos)
	require.NotContains(t, n.Active(), n.Repo(reports[1].Repos[0]))
	require.EqualValues(t, 4, reports[3].Fired)
	require.Equal(t, []int{0}, reports[4].Hosts)
	require.Nil(t, n.hosts[0].faults.of("host-mute"))
	require.EqualValues(t, 501, n.Stats().Commits)
	for _, r := range n.Changed() {
		for _, e := range r.History(0) {
			require.False(t, r.State().Host == 1 && e.Kind == EventCommit && e.Damage == "", "a lax commit is not marked")
		}
	}
}

func TestBadConfigsAreExplained(t *testing.T) {
	for want, cfg := range map[string]Config{
		"unknown kind":      {Faults: []Fault{{Kind: "dorp"}}},
		"not a share":       {Faults: []Fault{{Kind: "migrate", Share: 0.1}}},
		"big_records":       {Faults: []Fault{{Kind: "drop", Repo: "big"}}},
		"number below 1000": {Faults: []Fault{{Kind: "drop", Repo: "1000"}}},
		"number below 4":    {Faults: []Fault{{Kind: "host-down", Host: "4"}}},
		"no other fault":    {Faults: []Fault{{Kind: "drop", Name: "a", After: "a"}}},
		"two hosts":         {Hosts: []HostGroup{{}}, Faults: []Fault{{Kind: "migrate"}}},
		"more than 1":       {Hosts: []HostGroup{{Share: 0.7}, {Share: 0.7}}},
		"lax is":            {Hosts: []HostGroup{{Lax: "yes"}}},
		"one IP address":    {Address: "0.0.0.0"},
		"a length":          {Traffic: []Phase{{Rate: 5}}},
	} {
		_, err := Start(t.Context(), cfg)
		require.ErrorContains(t, err, want)
	}
}

func TestEveryKindIsDocumented(t *testing.T) {
	doc := readFile(t, "../docs/internals/simulator.md")
	for _, name := range slices.Sorted(maps.Keys(kinds)) {
		require.Contains(t, doc, "`"+name+"`")
	}
}
