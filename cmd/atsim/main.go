// Command atsim simulates an AT Protocol network, and runs and judges scenarios on it.
package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

type cli struct {
	Channel channelCmd `cmd:"" help:"Measure a program that speaks Tap's protocol, and check its answers."`
	Serve   serveCmd   `cmd:"" help:"Run the network alone, to rehearse a mirror or an app against it."`
	Relay   relayCmd   `cmd:"" help:"Make and serve the frames of one relay, for a run on another machine."`
	Run     runCmd     `cmd:"" help:"Run a scenario against a mirror, and check every promise."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&cli{},
		kong.Name("atsim"),
		kong.Description("A simulated AT Protocol network. Try: atsim run scenarios/smoke.toml"),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.ShortUsageOnError())
	err := command.Run()
	if errors.Is(err, errBroken) {
		command.Exit(1)
	}
	command.FatalIfErrorf(err)
}
