package labelstest

import (
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"time"
)

// Habits are the ways in which real labelers differ. Each holds for new connections.
type Habits struct {
	// Mute answers no ping, and sends none.
	Mute bool
	// Tolerant never says FutureCursor.
	Tolerant bool
	// Single refuses a second connection.
	Single bool
	// Lists serves queryLabels, and ListFails answers it with 503.
	Lists, ListFails bool
	// Oldest is how many frames the stream no longer has.
	Oldest int
	// Replays, if set, is the most old frames that a connection gets. It then goes on with new ones.
	Replays int
	// Beats has an idle connection get a #cursor message each second.
	Beats bool
	// Delay, if set, says how long to wait before sending a frame.
	Delay func(seq int) time.Duration
}

// Behave sets the habits, and ends the connections.
func (l *Labeler) Behave(h Habits) { l.update(func() { l.habits, l.hangUps = h, l.hangUps+1 }) }

// GoBack keeps only the first frames, as a restore from a backup does.
func (l *Labeler) GoBack(frames int) {
	l.update(func() { l.frames, l.hangUps = slices.Clone(l.frames[:frames]), l.hangUps+1 })
}

// SendSpoilt is Send, but the stream has what spoil makes of the frame, or nothing for nil.
func (l *Labeler) SendSpoilt(spoil func(frame []byte) []byte, labels ...Label) {
	l.update(func() { l.frames = append(l.frames, spoil(l.frameLocked(labels))) })
}

// Skip leaves out so many numbers.
func (l *Labeler) Skip(numbers int) {
	l.update(func() { l.frames = append(l.frames, make([][]byte, numbers)...) })
}

// Connections counts those that it has accepted.
func (l *Labeler) Connections() int { return int(l.accepted.Load()) }

// list gives short pages, with a cursor unless they are empty.
func (l *Labeler) list(w http.ResponseWriter, r *http.Request) {
	l.mu.Lock()
	all, lists, fails := l.listed, l.habits.Lists && !l.down, l.habits.ListFails
	l.mu.Unlock()
	if fails {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	} else if !lists {
		w.WriteHeader(http.StatusNotImplemented)
		return
	}
	from, _ := strconv.Atoi(r.FormValue("cursor"))
	to := min(from+2, len(all))
	page := map[string]any{"labels": all[from:to]}
	if to > from {
		page["cursor"] = strconv.Itoa(to)
	}
	_ = json.NewEncoder(w).Encode(page) // The client may have gone.
}
