package sim

import (
	"strconv"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/mr-tron/base58"
	"github.com/stretchr/testify/require"
)

func TestTimeCursorsResumeFromACursorMessage(t *testing.T) {
	cfg := small()
	cfg.Relay = RelayConfig{TimeCursors: true, CursorEvery: Duration(time.Millisecond), Notices: true}
	n := mustStart(t, cfg)
	nextEvent := func(s subscription) message {
		for {
			if m := s.next(); m.kind != "#cursor" {
				return m
			}
		}
	}
	stream, began := subscribe(t, n.RelayURL(), ""), time.Now().UnixMicro()
	mustInject(t, n, Fault{Kind: "commits", Repo: "1"})
	first := nextEvent(stream)
	require.GreaterOrEqual(t, first.Seq, began)
	stream.next()
	mark := stream.next()
	require.Equal(t, "#cursor", mark.kind)
	require.GreaterOrEqual(t, mark.Seq, first.Seq)

	r := mustInject(t, n, Fault{Kind: "commits", Repo: "1"})
	resumed := subscribe(t, n.RelayURL(), "?cursor="+strconv.FormatInt(mark.Seq, 10))
	require.Equal(t, r.State().Rev.String(), resumed.next().Rev)
	replay := subscribe(t, n.RelayURL(), "?cursor=0")
	require.Equal(t, []string{first.Rev, r.State().Rev.String()}, []string{replay.next().Rev, replay.next().Rev})
}

func TestOversizedRecordsAreInTheExport(t *testing.T) {
	n := mustStart(t, small())
	r := mustInject(t, n, Fault{Kind: "big-record", Repo: "1"})
	base, _ := r.Base()
	require.Empty(t, r.Oversized(base))
	paths := r.Oversized(r.State().Rev)
	require.Len(t, paths, 1)
	require.Greater(t, len(trueRecords(t, r, r.State().Rev)[paths[0]]), 1<<20)
	requireExportIsTruth(t, r)
}

func TestAnMLDSAKeyComesAndGoes(t *testing.T) {
	n := mustStart(t, small())
	stream := subscribe(t, n.RelayURL(), "")
	r := mustInject(t, n, Fault{Kind: MLDSAKey, Repo: "1", Name: "key"})
	require.Equal(t, MLDSAKey, r.State().Unverifiable)
	document := decode[struct {
		VerificationMethod []struct{ PublicKeyMultibase string }
	}](t, get(t, n.DirectoryURL()+"/"+r.DID()))
	key, err := base58.Decode(document.VerificationMethod[0].PublicKeyMultibase[1:])
	require.NoError(t, err)
	var commit struct{ Sig []byte }
	a := n.account(1)
	a.locked(func() { err = cbor.Unmarshal(a.head.block, &commit) })
	require.NoError(t, err)
	require.Contains(t, [][3]int{{0x90, 1312, 2420}, {0x91, 1952, 3309}}, [3]int{int(key[0]), len(key) - 2, len(commit.Sig)})

	require.NoError(t, n.End("key"))
	require.Empty(t, r.State().Unverifiable)
	require.Regexp(t, "^identity (bad )+identity gap$", tell(t, r, stream.drain(n)))
	requireExportIsTruth(t, r)
}
