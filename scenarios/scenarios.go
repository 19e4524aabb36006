// Package scenarios carries the scenario files inside a binary, so that the demo
// and the tests find them from any directory.
package scenarios

import "embed"

// Files holds every NAME.toml of this directory and of those below it.
//
//go:embed *.toml */*.toml
var Files embed.FS
