package bulk

import (
	"maps"
	"slices"
)

// Pins is a set of files that the collector leaves alone. The zero value is empty. It is not safe for concurrent use.
type Pins struct {
	of    *Files
	files map[File]*file
}

// addLocked needs f.mu.
func (p *Pins) addLocked(f *Files, pinned *file) {
	if p.files == nil {
		p.of, p.files = f, map[File]*file{}
	}
	if p.files[pinned.id] == nil {
		p.files[pinned.id] = pinned
		pinned.pins++
	}
}

// PinFiles adds those of some files that exist. They must be pinned already, unless the collector has yet to start.
func (f *Files) PinFiles(ids []File, pins *Pins) {
	if f == nil || len(ids) == 0 {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, id := range ids {
		if file := f.all[id]; file != nil {
			pins.addLocked(f, file)
		}
	}
}

// Take moves another set's files into p.
func (p *Pins) Take(other *Pins) {
	other.of.PinFiles(slices.Collect(maps.Keys(other.files)), p)
	other.Release()
}

// Release empties the set.
func (p *Pins) Release() {
	if p.files == nil {
		return
	}
	p.of.mu.Lock()
	defer p.of.mu.Unlock()
	for _, file := range p.files {
		file.pins--
	}
	p.files = nil
}
