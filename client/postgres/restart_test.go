package postgres

import (
	"context"
	"errors"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
)

func TestTheRefusalOfAWorkerWithoutACursorEmptiesNothing(t *testing.T) {
	refusal := errors.New("refused")
	s := &Sink{Feed: client.Feed{Replace: true}, Reset: func(context.Context, pgx.Tx) error { return nil }}
	require.Equal(t, refusal, s.startAgain(t.Context(), nil, []*session{{cursor: "saved"}, {}}, refusal))
}
