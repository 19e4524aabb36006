// Larkfeed runs the engine with the Larkfeed app, or a demo of both on a
// simulated network.
package main

import (
	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/cli"
	"github.com/larkfeed/atmirror/larkfeed"
)

func main() {
	cli.Main(cli.Program{
		Name:        "larkfeed",
		Description: "Exact counts and search over a verified copy of the AT Protocol network.",
		Apps:        []atmirror.AppConfig{larkfeed.Config},
		Routes:      larkfeed.Routes,
		Commands: []cli.Command{{
			Name:  "demo",
			Help:  "Mirror a simulated network on three nodes, break things, and check the result.",
			Flags: &demoCmd{},
		}},
	})
}
