package hosts

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/hosts/sweep"
)

// savedListings gathers a shard's rows about listings, by host.
type savedListings struct {
	states map[string]sweep.Saved
	parts  map[string]map[int][]byte
}

func newSavedListings() savedListings {
	return savedListings{map[string]sweep.Saved{}, map[string]map[int][]byte{}}
}

// read takes a row, and ignores it unless it is about a listing.
func (l savedListings) read(o *owner, key string, value []byte) error {
	if rest, ok := strings.CutPrefix(key, partRow); ok {
		digits, host, _ := strings.Cut(rest, "/")
		number, err := strconv.Atoi(digits)
		if l.parts[host] == nil {
			l.parts[host] = map[int][]byte{}
		}
		if err == nil {
			l.parts[host][number] = slices.Clone(value)
		}
		return err
	}
	host, ok := strings.CutPrefix(key, sweepRow)
	switch seed := o.s.cfg.Seed; {
	case key == seedRow+seed:
		host = seed
	case !ok:
		return nil
	case host == seed:
		o.unsaved[key], o.unsaved[seedRow+host] = nil, slices.Clone(value) // Format 1 did not tell them apart.
	}
	var saved sweep.Saved
	err := cbor.Unmarshal(value, &saved)
	if err != nil {
		saved = sweep.Saved{}
	}
	l.states[host] = saved
	return err
}

// takeOver has each host tended from now on.
func (o *owner) takeOver(l savedListings) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for host, saved := range l.states {
		saved.Parts = l.parts[host]
		o.known[host] = o.s.sweeps.Host(o, host, saved)
	}
}

func partRowOf(host string, number int) string { return partRow + strconv.Itoa(number) + "/" + host }

func (o *owner) listingRow(name string) string {
	if name == o.s.cfg.Seed {
		return seedRow + name
	}
	return sweepRow + name
}

// collectListings puts the hosts that have changed among the unsaved rows. The caller holds saveMu.
func (o *owner) collectListings() {
	o.changedMu.Lock()
	changed := o.changed
	o.changed = nil
	o.changedMu.Unlock()
	o.mu.Lock()
	defer o.mu.Unlock()
	for name := range changed {
		h := o.known[name]
		if h == nil {
			continue
		}
		if errors.Is(h.Status().Err, errRelay) {
			if o.notHosts == nil || len(o.notHosts) >= o.s.hostsPerShard() {
				o.notHosts = map[string]bool{}
			}
			o.notHosts[name] = true
			o.forgetLocked(name)
		} else if saved, ok := h.Unsaved(time.Now()); ok {
			o.unsaved[o.listingRow(name)] = encodeRow(saved)
			for number, part := range saved.Parts {
				o.unsaved[partRowOf(name, number)] = part
			}
		}
	}
}

func (o *owner) forgetLocked(name string) {
	if h := o.known[name]; h != nil {
		h.Forget()
		for number := range h.StoredParts() {
			o.unsaved[partRowOf(name, number)] = nil
		}
	}
	delete(o.known, name)
	o.unsaved[o.listingRow(name)] = nil
}
