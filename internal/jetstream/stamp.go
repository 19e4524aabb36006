package jetstream

// second is in microseconds.
const second = 1_000_000

func wholeSeconds(us uint64) uint64 { return us - us%second }

// nextStamp returns an event's time_us, given the one before and a position below which
// nothing is left to send. Its whole seconds never pass that position. It rises, unless
// a million events go by while the position stays within one second.
func nextStamp(last, unsent uint64) uint64 {
	base := wholeSeconds(unsent)
	return min(max(last+1, base), base+second-1)
}
