package shard

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/sim/wire"
)

func TestAReplaySkipsOnlyFramesThatTheShardHasHad(t *testing.T) {
	// The streams reached this date under a leader whose clock was an hour ahead of this one's.
	had := time.Now().Add(time.Hour)
	for name, c := range map[string]struct {
		age   time.Duration
		whole bool
		want  atp.Seq
	}{
		"a long replay":             {age: 2 * time.Hour, whole: true, want: 500},
		"a search that is not sure": {age: 2 * time.Hour},
		"a short replay":            {age: time.Second, whole: true},
	} {
		s := &stream{l: &Leader{env: new(Env), logger: slog.New(slog.DiscardHandler)}}
		s.source.Seek = func(context.Context, time.Time) (firehose.Found, error) {
			return firehose.Found{After: 500, Whole: c.whole}, nil
		}
		s.date.Store(actor.At(had))
		b := wire.AppendField([]byte{wire.Map | 2}, "t", "#commit")
		b = append(wire.AppendText(b, "op"), 1, wire.Map|3)
		b = wire.AppendHead(wire.AppendText(b, "seq"), wire.Uint, 2)
		b = wire.AppendField(wire.AppendField(b, "repo", "did:web:a.test"), "time", had.Add(-c.age).UTC().Format(time.RFC3339Nano))
		require.Equal(t, c.want, s.afterLoss(firehose.Frame{Data: b}, true), name)
	}
}
