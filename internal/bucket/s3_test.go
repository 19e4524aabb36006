package bucket_test

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/bucket"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// openStore returns the folder f of a bucket that a handler serves over HTTPS.
func openStore(t testing.TB, serve http.HandlerFunc) bucket.Bucket {
	server := httptest.NewTLSServer(serve)
	t.Cleanup(server.Close)
	authority := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	for _, setting := range append(testenv.S3Env(server.URL), "AWS_CA_BUNDLE="+authority, "AWS_MAX_ATTEMPTS=1") {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	b, err := bucket.Open(t.Context(), "s3://bucket/f")
	require.NoError(t, err)
	return b
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func TestRequestsHaveNothingThatOnlyAmazonTakes(t *testing.T) {
	b := openStore(t, func(w http.ResponseWriter, r *http.Request) {
		assert.NotContains(t, r.Header.Get("Authorization"), "accept-encoding")
		assert.Equal(t, "identity", r.Header.Get("Accept-Encoding"))
		assert.NotRegexp(t, `(?i)checksum|trailer|chunked|x-id`, fmt.Sprint(r.URL, r.Header))
		if body, _ := io.ReadAll(r.Body); r.Method != http.MethodGet {
			sum := md5.Sum(body)
			assert.Equal(t, base64.StdEncoding.EncodeToString(sum[:]), r.Header.Get("Content-MD5"), r.Method)
		}
	})
	require.NoError(t, b.Put(t.Context(), "a", strings.NewReader(strings.Repeat("large", 1<<20))))
	require.NoError(t, b.Delete(t.Context(), "a"))
	body, err := b.Get(t.Context(), "a", 0)
	require.NoError(t, err)
	require.NoError(t, body.Close())
	_, err = b.Get(t.Context(), "a", 1)
	require.ErrorContains(t, err, "ignored the range")
}

func TestAListingIsSortedOrRefused(t *testing.T) {
	const page = "<ListBucketResult><IsTruncated>%v</IsTruncated><Contents><Key>f/b</Key></Contents><Contents><Key>f/a</Key></Contents></ListBucketResult>"
	for reply, want := range map[string][]string{fmt.Sprintf(page, false): {"a", "b"}, fmt.Sprintf(page, true): nil, "": nil} {
		keys, err := bucket.Keys(t.Context(), openStore(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, reply) }), "")
		require.Equal(t, want, keys)
		require.Equal(t, want == nil, err != nil, reply)
	}
}

func TestAStoreMayDeleteOnlyOneByOne(t *testing.T) {
	var mu sync.Mutex
	var deleted []string
	b := openStore(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodDelete {
			refuse(w, http.StatusBadRequest, "NotImplemented")
			return
		}
		mu.Lock()
		defer mu.Unlock()
		deleted = append(deleted, r.URL.Path)
		refuse(w, http.StatusNotFound, "NoSuchKey")
	})
	require.NoError(t, b.Delete(t.Context(), "a", "b"))
	mu.Lock()
	defer mu.Unlock()
	require.ElementsMatch(t, []string{"/bucket/f/a", "/bucket/f/b"}, deleted)
}

func TestOnlyAStoreWithVersionsMustListThem(t *testing.T) {
	for _, c := range []struct {
		versionID string
		status    int
		fails     bool
	}{{"", 403, false}, {"1", 403, true}, {"1", 501, false}, {"", 500, true}} {
		b := openStore(t, func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Set("X-Amz-Version-Id", c.versionID); r.Method == http.MethodGet {
				refuse(w, c.status, "No")
			}
		})
		require.NoError(t, b.Put(t.Context(), "a", strings.NewReader("")))
		failed := false
		for _, err := range b.OldVersions(t.Context(), "") {
			failed = err != nil
		}
		require.Equal(t, c.fails, failed, c)
	}
}

func TestAStoreMayIgnoreTheQuestionForVersions(t *testing.T) {
	var asked atomic.Bool
	b := openStore(t, func(w http.ResponseWriter, _ *http.Request) {
		if assert.False(t, asked.Swap(true)) {
			fmt.Fprint(w, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>")
		}
	})
	require.Empty(t, maps.Collect(b.OldVersions(t.Context(), "")))
}

func TestALockedVersionStaysBehindItsMark(t *testing.T) {
	const version, mark = "<Version><Key>f/%s</Key><VersionId>old</VersionId><IsLatest>false</IsLatest></Version>", "<DeleteMarker><Key>f/%s</Key><VersionId>mark</VersionId></DeleteMarker>"
	asked := make(chan string, 2)
	b := openStore(t, func(w http.ResponseWriter, r *http.Request) {
		switch body, _ := io.ReadAll(r.Body); {
		case r.Method == http.MethodPost:
			if asked <- regexp.MustCompile(`(<.*?>)+`).ReplaceAllString(string(body), " "); strings.Contains(string(body), "old") {
				fmt.Fprint(w, "<DeleteResult><Error><Key>f/locked</Key><Code>AccessDenied</Code><Message>retained</Message></Error></DeleteResult>")
			}
		case r.FormValue("key-marker") == "":
			fmt.Fprintf(w, "<ListVersionsResult><IsTruncated>true</IsTruncated><NextKeyMarker>f/locked</NextKeyMarker>"+mark+version+mark+"</ListVersionsResult>", "free", "free", "locked")
		default:
			fmt.Fprintf(w, "<ListVersionsResult><IsTruncated>false</IsTruncated>"+version+"</ListVersionsResult>", "locked")
		}
	})
	var old []bucket.Version
	for v, err := range b.OldVersions(t.Context(), "") {
		require.NoError(t, err)
		old = append(old, v)
	}
	require.ErrorContains(t, b.Destroy(t.Context(), old...), "f/locked: retained")
	require.Equal(t, " f/free old f/locked old true ", <-asked)
	require.Equal(t, " f/free mark true ", <-asked)
	require.Equal(t, bucket.Version{Key: "locked", ID: "mark", IsMark: true}, old[3], "a caller may destroy them in runs")
}

func TestOnlyAStoreThatIsDownOrBusyMayComeRight(t *testing.T) {
	for status, want := range map[int]bool{0: true, 409: true, 429: true, 500: true, 503: true, 400: false, 403: false, 404: false, 501: false} {
		err := openStore(t, func(w http.ResponseWriter, _ *http.Request) {
			if status == 0 {
				panic(http.ErrAbortHandler)
			}
			refuse(w, status, "No")
		}).Put(t.Context(), "a", strings.NewReader(""))
		require.Equal(t, want, bucket.MayPass(err), "%v", err)
	}
}

func BenchmarkPut(b *testing.B) {
	for _, size := range []int{1 << 10, 8 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			store, body := openStore(b, func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }), strings.Repeat("a", size)
			b.SetBytes(int64(size))
			for b.Loop() {
				require.NoError(b, store.Put(b.Context(), "a", strings.NewReader(body)))
			}
		})
	}
}
