package hosts

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/hosts/sweep"
	"github.com/larkfeed/atmirror/internal/memnet"
)

func TestAQuestionCostsOneRequestAtAHostThatGivesOnlyWholeExports(t *testing.T) {
	t.Parallel()
	digest := sha256.Sum256(nil)
	header := slices.Concat([]byte("\x3a\xa2\x65roots\x81\xd8\x2a\x58\x25\x00\x01\x71\x12\x20"), digest[:], []byte("\x67version\x01"))
	for _, toSince := range []int{http.StatusBadRequest, http.StatusNotImplemented, http.StatusOK} {
		synctest.Test(t, func(t *testing.T) {
			network := memnet.New(memnet.Config{})
			server, client := network.Process(0), network.Process(1)
			defer server.End()
			defer client.End()
			listener, err := server.Listen("127.0.0.1:0")
			require.NoError(t, err)
			var requests atomic.Int32
			go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { //nolint:errcheck,gosec // It ends with its sockets.
				switch requests.Add(1); {
				case r.URL.Path != getRepoPath:
					w.WriteHeader(http.StatusNotImplemented)
				case r.URL.Query().Has("since"):
					w.WriteHeader(toSince)
				case r.URL.Query().Get("did") == "did:plc:50":
					http.Error(w, `{"error":"RepoTakendown"}`, http.StatusBadRequest)
				default:
					_, _ = w.Write(header)
				}
			}))
			s := startCluster(t, 1, Config{AllowNet: loopback, Net: client}).nodes[0]
			for i := range 100 {
				requests.Store(0)
				same, err := s.unchanged(t.Context(), "http://"+listener.Addr().String(), sweep.Held{DID: fmt.Sprint("did:plc:", i), Rev: 1}, false)
				require.NoError(t, err)
				require.Equal(t, i != 50, same, "HTTP %d, account %d", toSince, i)
				require.True(t, i < lacksAfter || requests.Load() == 1, "HTTP %d, account %d", toSince, i)
			}
		})
	}
}
