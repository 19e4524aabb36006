package shard

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/identity"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// oneAccount is the directory and the host of a single repo.
type oneAccount struct {
	mute
	repo          *verifytest.Repo
	log           []identity.Doc
	documentFails bool
}

func (a *oneAccount) Resolve(context.Context, string, bool) (identity.Doc, error) {
	if a.documentFails {
		return identity.Doc{}, errors.New("HTTP 500")
	}
	return a.log[len(a.log)-1], nil
}

func (a *oneAccount) Exports(context.Context, string, identity.Doc, time.Time) (bool, error) {
	return false, nil
}

func (a *oneAccount) Export(context.Context, string, string, atp.Rev) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(a.repo.Export())), nil
}

// No event or commit prompts the lookup.
func TestARepoThatFormat2LeftAtAThiefsKeyMends(t *testing.T) {
	for _, story := range []string{"undone", "removed", "undone, with no document"} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(30 * 365 * 24 * time.Hour) // No revision is from the future.
			a := &oneAccount{repo: verifytest.NewRepo(verifytest.DID(1)), documentFails: story == "undone, with no document"}
			a.repo.Commit(verifytest.Put("app.test.note/1", map[string]any{}))
			owner, thief := identity.Doc{Key: a.repo.Key(), Host: "https://host.test"}, identity.Doc{Key: "thief", Host: "https://host.test"}
			if a.log = []identity.Doc{owner, thief, owner}; story == "removed" {
				a.log = a.log[:1]
			}
			l, _ := leadAlone(t, a, a)
			require.NoError(t, l.Export(t.Context(), nil, true, false))
			require.NoError(t, l.each(t.Context(), []string{a.repo.DID}, func(_ int, r *repo) {
				for i, doc := range []identity.Doc{owner, thief} {
					r.Exported(l.world(), actor.Entry{Identity: actor.Identity(doc), Seq: int64(i + 1)})
				}
				r.Rev = 1
				r.Adopt(actor.OldRow{Format: 2, Retired: r.FormerKeys})
			}))
			_, err := l.Listed(t.Context(), owner.Host, []hosts.Listed{{DID: a.repo.DID, Active: true}})
			require.NoError(t, err)
			time.Sleep(7 * time.Minute)
			s, err := l.view.State(a.repo.DID)
			require.NoError(t, err)
			require.Equal(t, owner.Key, s.Key)
			require.True(t, (&actor.Repo{State: s}).HasKey(l.world()))
		})
	}
}

func (a *oneAccount) Operations(context.Context, string, bool) (log []identity.Operation, _ error) {
	for i, doc := range a.log {
		log = append(log, identity.Operation{Doc: doc, Made: time.Unix(int64(i+1), 0)})
	}
	return log, nil
}

func (directory) Operations(context.Context, string, bool) ([]identity.Operation, error) {
	return nil, nil
}
