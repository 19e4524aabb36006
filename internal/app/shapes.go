package app

import (
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/atp"
)

const maxShapes = 64

// keyShapes are the ways in which an app has named private keys after records.
type keyShapes []keyShape

// keyShape is the text around a record's path, or around its record key if that is a TID.
type keyShape struct {
	before, after string
	onlyTID       bool
}

// learn takes a key that was set while the app had the record at path before it.
func (s *keyShapes) learn(key, path string) {
	before, after, found := strings.Cut(key, path)
	onlyTID := !found
	if _, rkey := atp.SplitPath(path); onlyTID && isTID(rkey) {
		before, after, found = strings.Cut(key, rkey)
	}
	if shape := (keyShape{before, after, onlyTID}); found && len(*s) < maxShapes && !slices.Contains(*s, shape) {
		*s = append(*s, shape)
	}
}

// fit reports whether a key is named after some record in one of those ways.
func (s *keyShapes) fit(key string) bool {
	return slices.ContainsFunc(*s, func(shape keyShape) bool {
		rest, begins := strings.CutPrefix(key, shape.before)
		name, ends := strings.CutSuffix(rest, shape.after)
		return begins && ends && (shape.onlyTID && isTID(name) || !shape.onlyTID && atp.ValidPath(name))
	})
}

func isTID(s string) bool {
	_, ok := atp.RevFromText(s)
	return ok
}
