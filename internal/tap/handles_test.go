package tap

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
)

type fakeResolver struct {
	txt   map[string][]string
	pages map[string]string
}

func (f *fakeResolver) LookupTXT(_ context.Context, name string) ([]string, error) {
	return f.txt[name], nil
}

func (f *fakeResolver) Do(req *http.Request) (*http.Response, error) {
	if to, ok := strings.CutPrefix(f.pages[req.URL.String()], "see "); ok {
		return &http.Response{StatusCode: http.StatusMovedPermanently, Header: http.Header{"Location": {to}}, Body: http.NoBody, Request: req}, nil
	}
	if page, ok := f.pages[req.URL.String()]; ok {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(page))}, nil
	}
	return &http.Response{StatusCode: http.StatusNotFound, Body: io.NopCloser(strings.NewReader(alice))}, nil
}

func TestOnlyAHandleThatPointsBackIsVerified(t *testing.T) {
	const wellKnown = "/.well-known/atproto-did"
	h := newHandles(&fakeResolver{
		txt: map[string][]string{
			"_atproto.dns.example.com.":   {"v=spf1", "did=" + alice},
			"_atproto.other.example.com.": {"did=did:web:example.com"},
			"_atproto.two.example.com.":   {"did=" + alice, "did=did:web:example.com"},
		},
		pages: map[string]string{"https://web.example.com" + wellKnown: alice + "\n", "https://other.example.com" + wellKnown: alice},
	})
	for claimed, want := range map[string]string{
		"DNS.example.com": "dns.example.com", "web.example.com": "web.example.com",
		"other.example.com": invalidHandle, "two.example.com": invalidHandle, "none.example.com": invalidHandle,
	} {
		handle, known := h.known(alice, claimed, false)
		require.False(t, known)
		require.Equal(t, want != invalidHandle, h.check(t.Context(), alice, handle), claimed)
		handle, known = h.known(alice, claimed, false)
		require.True(t, known)
		require.Equal(t, want, handle)
	}
	_, known := h.known("did:web:example.com", "dns.example.com", false)
	require.False(t, known, "a verdict is for one DID")
	for _, claimed := range []string{"", "nodot", "a/b.com", "printer.local", "alice.test"} {
		handle, known := h.known(alice, claimed, false)
		require.True(t, known, claimed)
		require.Equal(t, invalidHandle, handle)
	}
}

func TestAHandlesSiteMayRedirect(t *testing.T) {
	h := newHandles(&fakeResolver{pages: map[string]string{
		"https://example.com/.well-known/atproto-did": "see https://www.example.com/did", "https://www.example.com/did": alice,
		"https://loop.example.com/.well-known/atproto-did": "see /.well-known/atproto-did",
	}})
	require.True(t, h.check(t.Context(), alice, "example.com"))
	require.False(t, h.check(t.Context(), alice, "loop.example.com"))
}

func TestAHandleFollowsWithoutHoldingAnythingUp(t *testing.T) {
	r := newRig(t, 1)
	told := func() (said []string) {
		for _, e := range r.drain() {
			if e.Identity != nil {
				said = append(said, e.Identity.Handle+" "+e.Identity.Status)
			} else {
				said = append(said, e.Record.Action)
			}
		}
		return said
	}
	op := put(t, atp.Create, "a.b.c/d", map[string]any{})
	r.append(0, app.Change{Kind: app.Commit, DID: alice, Rev: 1, Handle: "a.example.com"}, op)
	r.append(0, app.Change{Kind: app.Commit, DID: alice, Since: 1, Rev: 2}, op)
	require.Equal(t, []string{"handle.invalid active", "create", "create"}, told())
	acked, _ := r.queue.sweep(r.now)
	require.EqualValues(t, 1, acked[0], "a restart must check the handle again")
	r.queue.decide(r.claims[0], true)
	require.Equal(t, []string{"a.example.com active"}, told())

	// A change of handle is told once, when it has been checked.
	r.append(0, app.Change{Kind: app.Identity, DID: alice, Since: 2, Rev: 2, Handle: "b.example.com"})
	require.Empty(t, told())
	r.queue.decide(r.claims[1], false)
	require.Equal(t, []string{"handle.invalid active"}, told())

	// A slow check must not show an account that has been hidden meanwhile.
	r.append(0, app.Change{Kind: app.Identity, DID: alice, Since: 2, Rev: 2, Handle: "c.example.com"})
	r.append(0, app.Change{Kind: app.Status, DID: alice, Since: 2, Rev: 2, Handle: "c.example.com", Status: "takendown"})
	require.Equal(t, []string{"handle.invalid takendown"}, told())
	r.queue.decide(r.claims[2], true)
	require.Empty(t, told())
	acked, _ = r.queue.sweep(r.now)
	require.Equal(t, r.ends[0], acked[0])
}
