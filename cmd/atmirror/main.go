// Atmirror runs the engine alone, for apps in any language: they read its change
// feed and its HTTP API.
package main

import "github.com/larkfeed/atmirror/cli"

func main() {
	cli.Main(cli.Program{Name: "atmirror", Description: "Keeps a verified copy of the AT Protocol network, and feeds its changes to your app."})
}
