package identity

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/verify"
)

const (
	directory = "http://directory.invalid"
	alice     = "did:plc:dk2bfftwxug7vqt7u6q5uz7a"
	multikey  = "zQ3shcP4b4Ah2WWHF3EquRY2Y1Ew2HCsoshsErWk5aEufkLKE"
	// legacyKey is the same key, uncompressed and without a multicodec.
	legacyKey = "zRvNJSVpNnGW92gQcHPL8noW5wu36yzV9BtKkChirCX1mUvSinWBAaMySnvtDbo1ZGUVhiAmMY6W88giXJK2q5jcH"

	aliceDocument = `{"id":"` + alice + `","alsoKnownAs":[7,"mailto:a@b.c","at://not a handle","at://Alice.Test"],
	"verificationMethod":[{"id":"#other"},{"id":"` + alice + `#atproto","type":"Multikey","controller":"` + alice + `","publicKeyMultibase":"` + multikey + `"}],
	"service":[{"id":"#atproto_pds","type":"AtprotoPersonalDataServer","serviceEndpoint":"https://PDS.example:443/"},
	{"id":"#atproto_pds","type":"AtprotoPersonalDataServer","serviceEndpoint":"https://second.example"}]}`
)

var aliceDoc = Doc{Key: orEmpty(verify.ParseKey(multikey)), Host: "https://pds.example", Handle: "alice.test"}

func reply(status int, body string) (*http.Response, error) {
	return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func answering(status int, body string) *Resolver {
	return NewResolver(directory, func(context.Context, string, bool) (*http.Response, error) { return reply(status, body) })
}

func TestDocuments(t *testing.T) {
	require.NotEmpty(t, aliceDoc.Key)
	noKey, noHost := aliceDoc, aliceDoc
	noKey.Key, noHost.Host = "", ""
	for name, c := range map[string]struct {
		replace []string
		want    Doc
	}{
		"modern":           {nil, aliceDoc},
		"legacy key":       {[]string{"Multikey", "EcdsaSecp256k1VerificationKey2019", multikey, legacyKey, alice + "#", "#"}, aliceDoc},
		"other controller": {[]string{`"controller":"` + alice, `"controller":"did:web:b.example`}, noKey},
		"broken key":       {[]string{multikey, "z111"}, noKey},
		"wrong case":       {[]string{"verificationMethod", "VerificationMethod"}, noKey},
		"endpoint path":    {[]string{":443/", "/path"}, noHost},
		"endpoint object":  {[]string{`"https://PDS.example:443/"`, `{}`}, noHost},
	} {
		t.Run(name, func(t *testing.T) {
			text := strings.NewReplacer(c.replace...).Replace(aliceDocument)
			r := answering(http.StatusOK, text)
			doc, err := r.Resolve(t.Context(), alice, true)
			require.NoError(t, err)
			require.Equal(t, c.want, doc)
			raw, err := r.Document(t.Context(), alice, true)
			require.NoError(t, err)
			require.Equal(t, text, string(raw))
		})
	}
}

func TestOnlyTheDirectorysOwnWordsAreAVerdict(t *testing.T) {
	const gone, unknown, retry = "gone", "unknown", "retry"
	for _, c := range []struct {
		did        string
		status     int
		body, want string
	}{
		{alice, 404, `{"message":"DID not registered: x"}`, unknown},
		{alice, 404, `{"message":"DID not available: x"}`, gone},
		{alice, 410, `{"message":"DID not available: ` + alice + `"}`, gone},
		{alice, 410, `{"message":"This address is no longer in service"}`, retry},
		{alice, 404, `<html>no such page</html>`, retry},
		{alice, 410, `<html>this service has moved</html>`, retry},
		{alice, 500, `{"message":"DID not available: x"}`, retry},
		{alice, 200, `<html>log in</html>`, retry},
		{alice, 200, aliceDocument[:len(aliceDocument)-1], retry},
		{alice, 200, aliceDocument + strings.Repeat(" ", maxDocumentBytes), retry},
		{"did:web:bob.com", 200, aliceDocument, retry},
		{"did:web:bob.com", 410, `{"message":"DID not available"}`, unknown},
	} {
		doc, err := answering(c.status, c.body).Resolve(t.Context(), c.did, false)
		got := retry
		if errors.Is(err, ErrNotFound) {
			got = unknown
		} else if err == nil {
			require.Equal(t, Doc{Gone: true}, doc)
			got = gone
		}
		require.Equal(t, c.want, got, "%d %.50s", c.status, c.body)
	}
}

func TestWhereADIDIsLookedUp(t *testing.T) {
	for did, want := range map[string]string{
		alice:                        directory + "/" + alice,
		"did:web:bob.com":            "https://bob.com/.well-known/did.json",
		"did:web:localhost%3A8080":   "http://localhost:8080/.well-known/did.json",
		"did:web:bob.com%3A8080":     "",
		"did:web:bob.com:path":       "",
		"did:web:bob.com%2F@eve.com": "",
		"did:web:10.0.0.1":           "",
		"did:web:db.Internal":        "",
		"did:plc:../export":          "",
		"did:key:" + multikey:        "",
	} {
		var got string
		r := NewResolver(directory+"/", func(_ context.Context, url string, _ bool) (*http.Response, error) {
			got = url
			return reply(http.StatusNotFound, `{"message":"DID not registered"}`)
		})
		_, err := r.Resolve(t.Context(), did, false)
		require.ErrorIs(t, err, ErrNotFound)
		require.Equal(t, want, got, did)
	}
}

func TestCallersShareOnlyLookupsThatStartAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requests atomic.Int32
		bodies := make(chan string)
		r := NewResolver(directory, func(ctx context.Context, _ string, _ bool) (*http.Response, error) {
			requests.Add(1)
			select {
			case body := <-bodies:
				return reply(http.StatusOK, body)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})
		var wg sync.WaitGroup
		hosts := make([]string, 10)
		ask := func(ctx context.Context, i int) {
			wg.Go(func() {
				doc, _ := r.Resolve(ctx, alice, true)
				hosts[i] = doc.Host
			})
			synctest.Wait()
		}
		ask(t.Context(), 0)
		impatient, cancel := context.WithCancel(t.Context())
		ask(impatient, 1)
		for i := 2; i < len(hosts); i++ {
			ask(t.Context(), i)
		}
		bodies <- aliceDocument
		synctest.Wait()
		cancel() // Caller 1 is making the second request. Its giving up must not fail the rest.
		synctest.Wait()
		bodies <- strings.Replace(aliceDocument, "PDS.example", "moved.example", 1)
		wg.Wait()

		require.Equal(t, []string{"https://pds.example", ""}, hosts[:2])
		for _, host := range hosts[2:] {
			require.Equal(t, "https://moved.example", host)
		}
		require.EqualValues(t, 3, requests.Load())
		require.Empty(t, r.lines)
	})
}

func FuzzDocument(f *testing.F) {
	f.Add(aliceDocument)
	f.Add(`{"id":"` + alice + `","service":{"id":"#atproto_pds"},"verificationMethod":[[[]]],"alsoKnownAs":"at://a.b"}`)
	f.Fuzz(func(t *testing.T, text string) {
		if doc, err := parseDocument(alice, text); err == nil {
			requireCanonical(t, doc)
			require.False(t, doc.Gone)
		}
	})
}

// requireCanonical checks that each field is empty or reads back as itself.
func requireCanonical(t *testing.T, doc Doc) {
	require.Equal(t, doc.Key, orEmpty(verify.ParseKey(doc.Key.String())))
	require.Equal(t, doc.Host, hostName(doc.Host))
	require.Equal(t, doc.Handle, handle(doc.Handle))
}

func TestNestingIsRefusedBeforeItDeepensTheStack(t *testing.T) {
	nested := strings.Repeat("[", 20_000) + strings.Repeat("]", 20_000)
	_, err := parseDocument("did:web:example.com", `{"id":"did:web:example.com","a":`+nested+`}`)
	require.Error(t, err)
	_, _, err = readExport(strings.NewReader(strings.Repeat("[", maxLineBytes/2)))
	require.Error(t, err)
}
