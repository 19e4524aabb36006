package orders

// A Flag is a fact about the whole mirror that is kept as two orders, of which the later holds. So it goes wherever orders go. See journal/lost-tracks.md.
type Flag struct{ On, Off Order }

func note(name string) Order { return Order{Status: Taken, Name: name, Place: Earliest} }

var (
	// LostTracks is on from when a shard of chosen repos goes back, until the operator says that none is missing.
	LostTracks = Flag{note("tracks-lost"), note("tracks-whole")}
	// Scheduled is on while some node keeps the orders in a bucket.
	Scheduled = Flag{note("schedule-on"), note("schedule-off")}
	// TracksUnlisted says that some chosen repos have no order, so that no list can bring them back.
	TracksUnlisted = note("tracks-unlisted")
)

// Orders returns the two.
func (f Flag) Orders() []Order { return []Order{f.On, f.Off} }

// Opposite is on where f has been turned off.
func (f Flag) Opposite() Flag { return Flag{f.Off, f.On} }

// IsOn goes by the orders in the set.
func (s Set) IsOn(f Flag) bool { return s[f.On.Key()].Place > s[f.Off.Key()].Place }
