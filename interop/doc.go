// Package interop holds tests of the built binaries against other people's
// software. They need the build tag "interop"; see package testenv for what
// must be installed.
package interop
