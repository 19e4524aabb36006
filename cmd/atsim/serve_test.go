package main

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
)

func TestServeAnswersUntilInterrupted(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	stdout, out := io.Pipe()
	command := serveCmd{Repos: new(20), MaxRecords: new(10), Hosts: new(3), For: time.Hour}
	go func() { out.CloseWithError(command.serve(ctx, out, io.Discard)) }()
	lines := json.NewDecoder(stdout)

	var addresses struct{ Relay, PLC string }
	require.NoError(t, lines.Decode(&addresses))
	resp, err := http.Get(addresses.PLC + "/did:plc:aaaaaaaaaaaaaaaaaaaaaaaa")
	require.NoError(t, err)
	resp.Body.Close()
	require.Equal(t, http.StatusNotFound, resp.StatusCode)

	interrupt()
	var totals struct{ Stats sim.Stats }
	require.NoError(t, lines.Decode(&totals))
	require.EqualValues(t, 1, totals.Stats.Lookups)
}
