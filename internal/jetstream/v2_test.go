package jetstream

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
)

func TestASeqAlwaysRisesAndNeverNamesALaterTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	seq, reached := uint64(0), changelog.PositionAt(time.Date(2089, 1, 1, 0, 0, 0, 0, time.UTC))
	for range 2000 {
		reached += random.Uint64N(1 << random.IntN(25))
		unsent, tag := reached, random.Uint64N(seqTags)
		if random.IntN(10) == 0 && seq != 0 {
			unsent = positionOf(seq) // The client connects again, and is sent repeats for a while.
		}
		for range random.IntN(1 << random.IntN(17)) {
			next, err := nextSeq(seq, unsent, tag)
			if err != nil || next <= seq || next >= firstTime || positionOf(next) > unsent || backOf(next)%seqTags != tag {
				t.Fatal(seq, unsent, next, err)
			}
			seq = next
		}
	}
	seq, err := nextSeq(seq, reached+3600*second, 0)
	require.NoError(t, err)
	require.Equal(t, wholeSeconds(reached)+3600*second, positionOf(seq), "borrowed seconds are paid back")
}

func TestSeqsRunOutWithAnErrorAfterHalfABillionAtOnePosition(t *testing.T) {
	const unsent, leap = 1_800_000_000 * second, 1 << countBits
	events := 0
	for seq, err := nextSeq(0, unsent, 0); err == nil; seq, err = nextSeq(seq+leap-1, unsent, 0) {
		require.LessOrEqual(t, positionOf(seq+leap-1), uint64(unsent))
		events += leap
	}
	require.Greater(t, events, 500_000_000)
}

func startV2(t *testing.T, down int) *fixture {
	f := start(t, down)
	f.url = strings.TrimSuffix(f.url, "?") + EventsPath + "?"
	return f
}

type payload struct {
	Seq        uint64
	RKey, Name string
	Time       time.Time
}

func (c client) payload() payload {
	var frame struct{ Payload payload }
	require.NoError(c.t, c.ReadJSON(&frame))
	return frame.Payload
}

func (f *fixture) refusal(query string) string {
	_, resp, err := websocket.DefaultDialer.Dial(f.url+query, nil)
	require.ErrorIs(f.t, err, websocket.ErrBadHandshake, query)
	defer resp.Body.Close()
	var body struct{ Error string }
	require.NoError(f.t, json.NewDecoder(resp.Body).Decode(&body))
	return fmt.Sprint(resp.StatusCode, " ", body.Error)
}

func TestFramesFollowTheSecondProtocolsLexicon(t *testing.T) {
	f, op, noOps := startV2(t, -1), create(post, "a", "hi"), func(func(atp.Op) bool) {}
	f.commit(1, create(post, "another-repo", ""))
	f.commit(0, create(like, "another-collection", ""), op)
	f.shards[0].Log(&app.Change{Kind: app.Identity, DID: didOf(0), Since: 2, Rev: 2, Active: true, Handle: "a.test", Ops: noOps})
	f.shards[0].Log(&app.Change{Kind: app.Status, DID: didOf(0), Since: 2, Rev: 2, Status: "takendown", Ops: noOps})
	frame := func(kind, rest string) string {
		return `{"$type":"message","payload":{"$type":"network.bsky.jetstream.subscribeEvents#` + kind + `","seq":0,"did":"did:web:0.test","time":0,"witnessedAt":0,` + rest + `}}`
	}
	info := `{"$type":"message","payload":{"$type":"network.bsky.jetstream.subscribeEvents#info","name":"OutdatedCursor","message":"the log may lack events up to the time 0"}}`
	commit := frame("commit", `"rev":"2222222222224","operation":"create","collection":"`+post+`","rkey":"a","record":{"t":"hi"},"cid":"`+op.CID.String()+`"`)
	identity := frame("identity", `"identity":{"did":"did:web:0.test","seq":0,"time":0,"handle":"a.test"}`)
	account := frame("account", `"account":{"did":"did:web:0.test","seq":0,"time":0,"active":false,"status":"takendown"}`)

	served := httptest.NewRecorder()
	ServeDictionary(served, httptest.NewRequest(http.MethodGet, DictionaryPath, nil))
	described, err := zstd.InspectDictionary(served.Body.Bytes())
	require.NoError(t, err)
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderDicts(served.Body.Bytes()))
	require.NoError(t, err)
	defer decoder.Close()

	varying := regexp.MustCompile(`\d{15,16}|"2\d{3}-\d\d-\d\dT[\d:.]+Z"`)
	for query, frames := range map[string][]string{
		"":                           {info, commit, identity, account},
		"kinds=account&kinds=commit": {info, commit, account},
		"maxMessageSizeBytes=360":    {info, identity, account},
		fmt.Sprint("zstdDictionary=", described.ID()): {info, commit, identity, account},
	} {
		c := f.dial("cursor=0&dids=" + didOf(0) + "&collections=" + post + "&" + query)
		for _, want := range frames {
			kind, got, err := c.ReadMessage()
			require.NoError(t, err)
			if require.Equal(t, strings.HasPrefix(query, "zstd"), kind == websocket.BinaryMessage); kind == websocket.BinaryMessage {
				got, err = decoder.DecodeAll(got, nil)
				require.NoError(t, err)
			}
			require.JSONEq(t, want, varying.ReplaceAllString(string(got), "0"), query)
		}
	}
}

func TestEveryNodeBuildsTheSameDictionary(t *testing.T) {
	for range 20 {
		d, err := buildDictionary()
		require.NoError(t, err)
		require.Equal(t, ownDictionary().data, d.data)
	}
}

func TestTheSecondProtocolRefusesByName(t *testing.T) {
	f := startV2(t, -1)
	for _, query := range []string{"kinds=post", "kinds=account&collections=" + post, "dids=x", "collections=x", "cursor=-1", "maxMessageSizeBytes=big", fmt.Sprint("cursor=", firstTime-1)} {
		require.Equal(t, "400 InvalidRequest", f.refusal(query), query)
	}
	require.Equal(t, "400 UnknownZstdDictionary", f.refusal("zstdDictionary=7"))
	require.Equal(t, "400 CursorTooOld", f.refusal("cursor=25000000000"), "a seq of the original's")
}

// Shard 3 never answers, so the stream's position stands still.
func TestGoingOnFromASeqOrATimeMissesNothing(t *testing.T) {
	f := startV2(t, 3)
	began := wholeSeconds(changelog.PositionAt(time.Now())) + second
	time.Sleep(time.Until(changelog.TimeOf(began + 1)))
	for shard := range 3 {
		f.commit(shard, create(post, fmt.Sprint(shard), ""))
	}
	last := f.dial(fmt.Sprint("cursor=", began)).payload()
	require.Equal(t, began, positionOf(last.Seq))
	require.EqualValues(t, began, last.Time.UnixMicro())

	c, keys := f.dial(fmt.Sprint("cursor=", last.Seq)), []string{}
	for range 3 {
		next := c.payload()
		require.Greater(t, next.Seq, last.Seq)
		last, keys = next, append(keys, next.RKey)
	}
	require.ElementsMatch(t, []string{"0", "1", "2"}, keys)

	f.shards[0].Update(func(u changelog.Update, cs *changelog.Consumers) { cs.NotePossibleLoss(u, began) })
	var end struct{ Error string }
	require.NoError(t, c.ReadJSON(&end))
	require.Equal(t, "ConsumerTooSlow", end.Error)
	require.Equal(t, "400 CursorTooOld", f.refusal(fmt.Sprint("cursor=", last.Seq)))
}

func TestADayFromBeforeALossIsReplayedWithSafeTimes(t *testing.T) {
	db := changelogtest.NewStore(t) // It must outlive the server.
	f, yesterday := startV2(t, -1), time.Now().Add(-24*time.Hour)
	write := func(rkey string) {
		for id := range f.shards {
			f.shards[id] = changelogtest.Lead(t, db, id, changelog.Era{Cluster: 1})
			f.commit(id, create(post, rkey, ""))
		}
	}
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(yesterday))
		write("old")
	})
	write("new")
	f.shards[0].Update(func(u changelog.Update, cs *changelog.Consumers) { cs.NotePossibleLoss(u, changelog.PositionAt(u.Now)) })

	c := f.dial("cursor=0")
	require.Equal(t, "OutdatedCursor", c.payload().Name)
	for events, old := 0, 0; events < 2*len(f.shards); events++ {
		p := c.payload()
		if old < len(f.shards) {
			require.WithinDuration(t, yesterday, p.Time, time.Second)
		}
		if p.RKey == "old" {
			old++
		}
	}
}
