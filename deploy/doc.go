// Package deploy has no code. Its tests, under the tag interop, start real nodes with the settings that the files here render.
package deploy
