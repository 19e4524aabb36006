package backlinks

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
)

func TestSpellingsOfALinkCountTogetherAfterAnUpgrade(t *testing.T) {
	groups := [][]string{
		{"at://did:web:a.test/a.b.c/d", "at://did:web:a.test/a.b.c/d/", "AT://did:web:a.test/a.b.c/%64"},
		{"at://did:web:A.test/a.b.c/d"},
		{"at://wren.test/a.b.c/d", "at://Wren.Test/a.b.c/d"},
		{"did:web:localhost%3A1"}, {"did:web:localhost%3a1"},
		{site + "Caf%C3%A9?%C3", site + "Caf%c3%a9?%c3"},
		{site + "~w", site + "%7Ew", "https://%45xample.com:/%7ew"},
		{site + "b", site + "a/../b", site + "../%2E/b"},
		{site + "b/", site + "b/.", site + "b/c/.."},
		{site + "B"}, {site + "b%2F"}, {site + "b?/../b"}, {site + ".b"}, {site + "b%"}, {site + "b%4"}, {site + "b%zz"},
	}
	m := apptest.Start(t, atmirror.Config{Apps: []atmirror.AppConfig{Config}, Routes: Routes})
	ann := m.Account("ann")
	for _, group := range groups {
		for _, link := range group {
			ann.Create(notes, map[string]string{"to": link})
		}
	}
	for _, group := range groups {
		for _, link := range group {
			require.Len(t, records(t, m, ask(link, "to")), len(group), link)
		}
	}
}
