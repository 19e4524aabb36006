package main

import (
	"context"
	"net/http"
	"time"

	"github.com/larkfeed/atmirror/sim"
)

type relayCmd struct {
	Listen string `arg:"" help:"The address to serve, such as 10.0.0.6:5000. There is no authentication." placeholder:"IP:PORT"`
}

// Run serves until it is interrupted.
func (c *relayCmd) Run(ctx context.Context) error {
	var relay sim.RelayServer
	defer relay.Close()
	server := &http.Server{Addr: c.Listen, Handler: &relay, ReadHeaderTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.ListenAndServe(); ctx.Err() == nil {
		return err
	}
	return nil
}
