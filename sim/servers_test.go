package sim

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/bluesky-social/indigo/atproto/atdata"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim/repo"
	"github.com/larkfeed/atmirror/sim/wire"
)

func TestListingsCoverEveryRepoOnce(t *testing.T) {
	n := mustStart(t, Config{
		Repos: ReposConfig{Count: 1000, MaxRecords: 5},
		Hosts: []HostGroup{{Share: 0.7}, {Count: 20, Skewed: true}, {Unlisted: true}},
		Relay: RelayConfig{ListedShare: 0.5},
	})
	require.Equal(t, 700, n.hosts[0].Repos)
	require.Greater(t, n.hosts[1].Repos, 5*n.hosts[20].Repos)
	all, addresses := map[string]listedRepo{}, map[string]bool{}
	for _, h := range n.hosts {
		listed := listAll(t, h.URL, 33)
		require.Len(t, listed, h.Repos)
		maps.Copy(all, listed)
		addresses[h.URL] = true
	}
	require.Len(t, addresses, 22)
	for i := range n.NumRepos() {
		r := n.Repo(i)
		commit, _ := r.Head()
		require.Equal(t, listedRepo{DID: r.DID(), Head: commit.String(), Rev: r.State().Rev.String(), Active: true}, all[r.DID()])
	}
	require.InDelta(t, 500, len(listAll(t, n.RelayURL(), 100)), 60)
	hosts := decode[struct{ Hosts []object }](t, get(t, n.RelayURL()+syncPrefix+"listHosts"))
	require.Len(t, hosts.Hosts, 21)
	require.Equal(t, "InvalidRequest", decode[object](t, get(t, n.hosts[0].URL+syncPrefix+"listRepos?cursor=5"))["error"])
	require.Equal(t, http.StatusOK, get(t, n.RelayURL()+syncPrefix+"getRepo?did="+n.Repo(3).DID()).status)
}

func TestOneAddressForAllHosts(t *testing.T) {
	cfg := small()
	cfg.Address = "127.0.0.1"
	n := mustStart(t, cfg)
	require.Equal(t, "127.0.0.1/32", n.AllowNet())
	require.True(t, strings.HasPrefix(n.hosts[1].URL, "http://127.0.0.1:"))
	requireExportIsTruth(t, n.Repo(39))

	cfg.BasePort, _ = strconv.Atoi(strings.TrimPrefix(n.RelayURL(), "http://127.0.0.1:"))
	_, err := Start(t.Context(), cfg)
	require.ErrorContains(t, err, "in use")
}

func TestRateLimits(t *testing.T) {
	start := time.Unix(1000, 5e8)
	// charge returns "status limit remaining reset retry-after".
	var counts buckets
	charge := func(g *gate, seconds int, bulk bool) string {
		h := http.Header{}
		allowed := g.chargeLocked(start.Add(time.Duration(seconds)*time.Second), &counts, bulk, h)
		raw := map[string][]string(h)
		return fmt.Sprint(allowed, raw["RateLimit-Limit"], raw["RateLimit-Remaining"], raw["RateLimit-Reset"], raw["Retry-After"])
	}
	var g gate
	g.setLimits(Limits{Limit: 1, RepoLimit: 2})
	require.Equal(t, "true [2] [1] [1300] []", charge(&g, 0, true))
	require.Equal(t, "true [1] [0] [1310] []", charge(&g, 10, false))
	require.Equal(t, "true [2] [0] [1300] []", charge(&g, 20, true))
	require.Equal(t, "false [2] [0] [1300] [1]", charge(&g, 299, true))
	require.Equal(t, "true [2] [1] [1600] []", charge(&g, 300, true))
	require.Equal(t, "false [1] [0] [1310] [10]", charge(&g, 300, false))

	g.setLimits(Limits{Limit: 1, Advertise: 2})
	require.Equal(t, "true [2] [1] [1700] []", charge(&g, 400, false))
	require.Equal(t, "false [] [] [] []", charge(&g, 401, true))
	g.setLimits(Limits{Limit: 1, NoHeaders: true})
	require.Equal(t, "true [] [] [] []", charge(&g, 800, false))
	g.setLimits(Limits{Limit: 1, RepoLimit: 2, HiddenLimit: 2})
	require.Equal(t, "true [1] [0] [2500] []", charge(&g, 1200, false))
	require.Equal(t, "true [2] [1] [2500] []", charge(&g, 1200, true))
	require.Equal(t, "false [] [] [] []", charge(&g, 1200, true))

	n := mustStart(t, small())
	mustInject(t, n, Fault{Kind: "limits", Host: "0", Limits: Limits{Limit: 1, Window: Duration(time.Hour)}})
	require.Equal(t, "1;w=3600", get(t, n.Repo(1).url("getRepo")).header.Get("RateLimit-Policy"))
	require.Equal(t, "RateLimitExceeded", decode[object](t, get(t, n.Repo(1).url("getRepo")))["error"])
	log := n.hosts[0].Requests()
	require.Equal(t, []any{"getRepo", 1, 429}, []any{log[1].Endpoint, log[1].Repo, log[1].Status})
	require.Len(t, n.hosts[0].LimitHistory(), 2)
	require.EqualValues(t, 1, n.Stats().Refused)
}

func TestLatencyAndBandwidthSlowExports(t *testing.T) {
	cfg := small()
	cfg.Repos.BigRecords = 600 // 200 KB
	cfg.Hosts = []HostGroup{{Latency: Duration(50 * time.Millisecond), Bandwidth: 1e6}}
	n, start := mustStart(t, cfg), time.Now()
	get(t, n.Repo(0).url("getRepo"))
	require.Greater(t, time.Since(start), 190*time.Millisecond)
}

// splitCAR returns a CAR's blocks.
func splitCAR(car []byte) (blocks []repo.Block) {
	for len(car) > 0 {
		size, n := binary.Uvarint(car)
		blocks, car = append(blocks, repo.Block{CAR: car[:n+int(size)]}), car[n+int(size):]
	}
	return blocks[1:] // the first is the header
}

func TestExportOrderAndSince(t *testing.T) {
	cfg := small()
	cfg.Repos.BigRecords = 1000
	n := mustStart(t, cfg)
	r := mustInject(t, n, Fault{Kind: "big-commit", Repo: "big", Count: 4})
	all := splitCAR(get(t, r.url("getRepo")).body)

	// Each revision's blocks follow those of the next, in descending order of CID text.
	history, newer := r.History(0), 0
	for i := len(history) - 1; i >= 0; i-- {
		blocks := splitCAR(get(t, r.url("getRepo")+"&since="+history[i].Since.String()).body)
		require.Equal(t, all[:len(blocks)], blocks)
		require.Greater(t, len(blocks), newer+150)
		for j := newer + 1; j < len(blocks); j++ {
			require.Greater(t, blocks[j-1].CID().String(), blocks[j].CID().String())
		}
		newer = len(blocks)
	}
	none := splitCAR(get(t, r.url("getRepo")+"&since="+r.State().Rev.String()).body)
	require.Empty(t, none)
}

func TestExportUnderWrites(t *testing.T) {
	for _, tear := range []bool{false, true} {
		cfg := small()
		// The export is too large for the socket's buffers, so the host is still sending when the write lands.
		cfg.Repos.BigRecords, cfg.Hosts = 60_000, []HostGroup{{Tear: tear}}
		n := mustStart(t, cfg)
		r := n.Repo(0)
		rev := r.State().Rev
		want := splitCAR(get(t, r.url("getRepo")).body)

		resp, err := http.Get(r.url("getRepo"))
		require.NoError(t, err)
		require.Positive(t, r.Exporting())
		mustInject(t, n, Fault{Kind: "rewrite", Repo: "big", Count: 300})
		body, err := io.ReadAll(resp.Body)
		require.NoError(t, err)
		resp.Body.Close()
		got := splitCAR(body)
		require.Equal(t, tear, len(got) < len(want))
		require.Equal(t, !tear, n.hosts[0].Requests()[1].Whole)

		// What came, with the blocks stored since, holds the whole of the newer revision.
		newer := splitCAR(get(t, r.url("getRepo")+"&since="+rev.String()).body)
		have := map[CID]bool{}
		for _, block := range append(got, newer...) {
			have[block.CID()] = true
		}
		needed := splitCAR(get(t, r.url("getRepo")).body)
		for _, block := range needed {
			if !have[block.CID()] {
				t.Fatalf("block %s is in neither reply", block.CID())
			}
		}
	}
}

func TestResyncRaceWaitsForTheExport(t *testing.T) {
	n := mustStart(t, small())
	r := mustInject(t, n, Fault{Kind: "resync-race", Repo: "1", Count: 5, For: soon})
	mustInject(t, n, Fault{Kind: "export-done", Repo: "1", Name: "done"})
	require.Len(t, r.History(0), 3)
	require.True(t, r.LoadedAt().IsZero())
	get(t, r.url("getRepo"))
	<-n.Fired("done")
	n.faults[0].pending.Wait()
	require.Len(t, r.History(0), 8)
	require.Equal(t, r.History(0)[2].Rev, n.hosts[0].Requests()[0].Rev)
	require.False(t, r.LoadedAt().IsZero())
}

func seqs(messages []message) (seqs []int64) {
	for _, m := range messages {
		seqs = append(seqs, m.Seq)
	}
	return seqs
}

func after(seq int64) string { return "?cursor=" + strconv.FormatInt(seq, 10) }

func TestCursors(t *testing.T) {
	for _, notices := range []bool{false, true} {
		cfg := small()
		cfg.Relay = RelayConfig{Notices: notices, ReplayBytes: 50_000}
		n := mustStart(t, cfg)
		live := subscribe(t, n.RelayURL(), "")
		mustInject(t, n, Fault{Kind: "commits", Count: 2})
		mustInject(t, n, Fault{Kind: "seq-gap", Count: 10})
		mustInject(t, n, Fault{Kind: "commits"})
		first := live.next().Seq
		require.Equal(t, []int64{first + 1, first + 12}, seqs(subscribe(t, n.RelayURL(), after(first)).drain(n)))
		require.Equal(t, first, subscribe(t, n.RelayURL(), after(0)).next().Seq)
		require.NotEqual(t, first, subscribe(t, n.SpareRelayURL(), after(0)).next().Seq)

		if future := subscribe(t, n.RelayURL(), after(first+1000)); notices {
			require.Equal(t, "FutureCursor", future.next().Error)
		} else {
			require.Empty(t, future.drain(n))
		}
		mustInject(t, n, Fault{Kind: "commits", Count: 200})
		outdated := subscribe(t, n.RelayURL(), after(first))
		if notices {
			require.Equal(t, "OutdatedCursor", outdated.next().Name)
		}
		require.Greater(t, outdated.next().Seq, first+100)
	}
}

func TestSlowConsumerIsDroppedAndDelaysNothing(t *testing.T) {
	cfg := small()
	cfg.Relay.QueueFrames = 100
	n := mustStart(t, cfg)
	slow := subscribe(t, n.RelayURL(), "")
	slow.drain(n)
	mustInject(t, n, Fault{Kind: "commits"})
	for range 30_000 { // far more than the socket holds
		n.relays[0].publish(n.relays[0].log.tail(1)[0])
	}
	for m := slow.next(); m.Error != "ConsumerTooSlow"; m = slow.next() {
		require.Equal(t, "#commit", m.kind)
	}
	require.EqualValues(t, 1, n.Stats().SlowDrops)
}

func TestRelayFaults(t *testing.T) {
	// connect returns a consumer that has read one commit, and its cursor.
	connect := func(t *testing.T) (*Network, subscription, int64) {
		n := mustStart(t, small())
		stream := subscribe(t, n.RelayURL(), "")
		mustInject(t, n, Fault{Kind: "commits"})
		t.Cleanup(func() { require.Positive(t, n.Faults()[1].Fired) })
		return n, stream, stream.next().Seq
	}
	requireDropped := func(t *testing.T, s subscription) {
		_, _, err := s.socket.ReadMessage()
		require.Error(t, err)
	}
	t.Run("disconnect", func(t *testing.T) {
		n, stream, cursor := connect(t)
		mustInject(t, n, Fault{Kind: "relay-disconnect"})
		requireDropped(t, stream)
		mustInject(t, n, Fault{Kind: "commits"})
		require.Len(t, subscribe(t, n.RelayURL(), after(cursor)).drain(n), 1)
	})
	t.Run("down", func(t *testing.T) {
		n, stream, _ := connect(t)
		mustInject(t, n, Fault{Kind: "relay-down"})
		requireDropped(t, stream)
		require.Equal(t, 503, get(t, n.RelayURL()+syncPrefix+"listHosts").status)
		require.Equal(t, 200, get(t, n.SpareRelayURL()+syncPrefix+"listHosts").status)
	})
	t.Run("expire", func(t *testing.T) {
		n, stream, cursor := connect(t)
		mustInject(t, n, Fault{Kind: "relay-expire", For: Duration(time.Hour)})
		requireDropped(t, stream)
		require.Equal(t, "relay-expire", mustInject(t, n, Fault{Kind: "commits", Repo: "2"}).History(0)[0].Damage)
		n.outages.remove(n.faults[1])
		n.relays[0].forget(n.faults[1], false)
		require.Empty(t, subscribe(t, n.RelayURL(), after(cursor)).drain(n))
	})
	t.Run("renumber", func(t *testing.T) {
		n, stream, cursor := connect(t)
		mustInject(t, n, Fault{Kind: "relay-renumber"})
		requireDropped(t, stream)
		stream = subscribe(t, n.RelayURL(), after(cursor))
		mustInject(t, n, Fault{Kind: "commits", Count: 2})
		require.Equal(t, []int64{1, 2}, seqs(stream.drain(n)))
	})
	t.Run("silence", func(t *testing.T) {
		n, stream, _ := connect(t)
		spare := subscribe(t, n.SpareRelayURL(), "")
		mustInject(t, n, Fault{Kind: "relay-silence"})
		mustInject(t, n, Fault{Kind: "commits"})
		require.Empty(t, stream.drain(n))
		require.Len(t, spare.drain(n), 1)
	})
	t.Run("stall", func(t *testing.T) {
		n, stream, cursor := connect(t)
		mustInject(t, n, Fault{Kind: "relay-stall"})
		mustInject(t, n, Fault{Kind: "commits"})
		require.Len(t, subscribe(t, n.RelayURL(), after(cursor)).drain(n), 1)
		require.NoError(t, stream.socket.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
		_, _, err := stream.socket.ReadMessage()
		require.ErrorContains(t, err, "timeout")
	})
	t.Run("replay", func(t *testing.T) {
		n, stream, cursor := connect(t)
		mustInject(t, n, Fault{Kind: "relay-replay"})
		require.Equal(t, []int64{cursor + 1}, seqs(stream.drain(n)))
		require.EqualValues(t, 1, n.Stats().Commits)
	})
}

func TestDirectoryExportIsASignedChain(t *testing.T) {
	cfg := small()
	cfg.Directory.Handles = true
	n := mustStart(t, cfg)
	for _, kind := range []string{"rotate-key", "migrate", "change-handle", "tombstone", "activate", "create"} {
		mustInject(t, n, Fault{Kind: kind, Repo: "7"})
	}
	rotation, err := atcrypto.ParsePublicDIDKey(rotationDIDKey())
	require.NoError(t, err)
	latest, seq := map[string]sequencedOp{}, int64(0)
	for {
		body := get(t, n.DirectoryURL()+"/export?count=9&after="+strconv.FormatInt(seq, 10)).body
		if len(body) == 0 {
			break
		}
		for line := range bytes.SplitSeq(body, []byte("\n")) {
			entry := sequencedOp{Operation: signedOp{operationState: new(operationState)}}
			require.NoError(t, json.Unmarshal(line, &entry))
			seq++
			require.Equal(t, seq, entry.Seq)
			var raw struct{ Operation object }
			require.NoError(t, json.Unmarshal(line, &raw))
			signed, err := atdata.MarshalCBOR(raw.Operation)
			require.NoError(t, err)
			require.Equal(t, wire.Sum(signed).String(), entry.CID)
			delete(raw.Operation, "sig")
			unsigned, err := atdata.MarshalCBOR(raw.Operation)
			require.NoError(t, err)
			sig, err := base64.RawURLEncoding.DecodeString(entry.Operation.Sig)
			require.NoError(t, err)
			require.NoError(t, rotation.HashAndVerify(unsigned, sig))
			if prev, ok := latest[entry.DID]; ok {
				require.Equal(t, prev.CID, *entry.Operation.Prev)
			}
			if entry.Operation.Type != "plc_tombstone" {
				latest[entry.DID] = entry
			}
		}
	}
	require.EqualValues(t, 40+6, seq)
	for i := range n.NumRepos() {
		op, document := latest[n.Repo(i).DID()].Operation, string(get(t, n.DirectoryURL()+"/"+n.Repo(i).DID()).body)
		require.Contains(t, document, strings.TrimPrefix(op.VerificationMethods.Atproto, "did:key:"))
		require.Contains(t, document, op.AlsoKnownAs[0])
		require.Equal(t, n.hosts[n.Repo(i).State().Host].URL, op.Services.PDS.Endpoint)
	}
	require.Len(t, n.DirectoryRequests(), 7+41)
}

func TestLaggingDirectoryShowsAnOperationLate(t *testing.T) {
	n := mustStart(t, small())
	mustInject(t, n, Fault{Kind: "directory-lag", For: Duration(time.Hour)})
	url := n.DirectoryURL() + "/" + n.Repo(1).DID()
	before := get(t, url).body
	mustInject(t, n, Fault{Kind: "rotate-key", Repo: "1"})
	require.Equal(t, before, get(t, url).body)
	require.Empty(t, get(t, n.DirectoryURL()+"/export?after=40").body)
}
