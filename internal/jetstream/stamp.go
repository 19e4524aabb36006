package jetstream

// second is in microseconds.
const second = 1_000_000

// A cursor from lost writes can lie past the loss, if their leader's clock was ahead. So the remainder of a time_us by
// tags names the mirror's last loss. It is 0 in a client's own time, if that is in whole milliseconds.
// The end of each second is left to count the events of a stall one by one.
const (
	tags        = 40
	taggedUntil = 800_000
)

func wholeSeconds(us uint64) uint64 { return us - us%second }

// tagOf takes the position of the last loss, or 0.
func tagOf(loss uint64) uint64 {
	if loss == 0 {
		return 1
	}
	return 2 + loss%(tags-2)
}

// hasOtherTag reports whether a cursor was given out before a loss, as far as it shows.
func hasOtherTag(cursor, loss uint64) bool {
	return loss != 0 && cursor%second < taggedUntil && cursor%tags != 0 && cursor%tags != tagOf(loss)
}

// nextStamp returns an event's time_us, given the one before and a position below which
// nothing is left to send. Its whole seconds never pass that position. It rises, unless
// 220,000 events go by while the position stays within one second.
func nextStamp(last, unsent, tag uint64) uint64 {
	base := wholeSeconds(unsent)
	next := max(last+1, base)
	if next < base+taggedUntil {
		next += (tag + tags - next%tags) % tags
	}
	return min(next, base+second-1)
}
