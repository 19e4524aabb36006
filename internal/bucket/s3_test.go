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
