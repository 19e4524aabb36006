package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/mattn/go-isatty"

	"github.com/larkfeed/atmirror/sim/scenario"
)

type demoCmd struct {
	Exit    bool   `help:"Stop after the verdict, rather than keep serving."`
	Untimed bool   `help:"Judge the answers but not the lag, on a machine that is busy with other work."`
	Listen  string `placeholder:"ADDR" help:"HTTP address of the first node (default: a free loopback port)."`
}

func (c *demoCmd) Run(ctx context.Context, out io.Writer) error {
	demo, err := scenario.Builtin("demo")
	if err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if c.Listen != "" {
		l, err := net.Listen("tcp", c.Listen)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		l.Close()
	}
	d := newDisplay(out)
	d.say("Three Larkfeed nodes will mirror a simulated AT Protocol network, all on this machine.")
	d.say("Commits get lost and a node gets killed. A checker watches from outside.\n")

	var served bool
	options := scenario.Options{Bin: self, Listen: c.Listen, Untimed: c.Untimed, Progress: d.progress, Event: d.event}
	if !c.Exit {
		options.Serve = func(ctx context.Context, report *scenario.Report, nodeURLs []string) {
			served = true
			d.say("\n" + report.Summary())
			d.links(nodeURLs[0])
			d.say("The network keeps going. Press Ctrl-C to stop and remove all its data.")
			<-ctx.Done()
		}
	}
	report, err := scenario.Run(ctx, demo, options)
	d.say("")
	switch {
	case served && err == nil:
		return nil
	case ctx.Err() != nil:
		return errors.New("interrupted before the verdict")
	case err != nil:
		return err
	}
	d.say(report.Summary())
	if !report.OK {
		return errors.New("the checker found a broken promise")
	}
	return nil
}

// display keeps a line of progress below the events. Where the output is no
// terminal, it prints that line now and then.
type display struct {
	out      io.Writer
	terminal bool
	linked   bool
	printed  time.Duration // when the last line of progress was
}

func newDisplay(out io.Writer) *display {
	f, ok := out.(*os.File)
	return &display{out: out, terminal: ok && isatty.IsTerminal(f.Fd())}
}

const clearLine = "\r\x1b[K"

func (d *display) say(text string) {
	if d.terminal {
		text = clearLine + text
	}
	fmt.Fprintln(d.out, text)
}

// plainWords retells the scenario's steps for someone who has not read it.
var plainWords = strings.NewReplacer("kill [", "SIGKILL for [", " back after kill", " starts again, and catches up from its peers")

func (d *display) event(at time.Duration, text string) {
	if text != "play" && !strings.HasPrefix(text, "await-") {
		d.say(fmt.Sprintf("%3.0fs  %s", at.Seconds(), plainWords.Replace(text)))
	}
}

func (d *display) links(node string) {
	d.say(fmt.Sprintf("\n  Larkfeed  %s/larkfeed/\n  Status    %s/status/\n", node, node))
}

func (d *display) progress(p scenario.Progress) {
	if p.Phase == "starting" || p.Repos == 0 {
		return
	}
	if !d.linked {
		d.linked = true
		d.links(p.Nodes[0].URL)
	}
	var nodes strings.Builder
	for _, n := range p.Nodes {
		if n.Running {
			nodes.WriteString("●")
		} else {
			nodes.WriteString("○")
		}
	}
	// It fits 80 columns: a line that wraps cannot be redrawn.
	const width = 10
	loaded := min(p.ReposLoaded, p.Repos)
	done := width * loaded / p.Repos
	line := fmt.Sprintf("%3.0fs  %s %s%s %3d%%  %s records  %s commits  %d repairs",
		p.Elapsed.Seconds(), &nodes, strings.Repeat("█", done), strings.Repeat("░", width-done), 100*loaded/p.Repos,
		humanize.Comma(p.Records), humanize.Comma(p.Commits), p.Repairs)
	if d.terminal {
		fmt.Fprint(d.out, clearLine+line)
	} else if p.Elapsed-d.printed >= 2*time.Second {
		d.printed = p.Elapsed
		d.say(line)
	}
}
