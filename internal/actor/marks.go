package actor

import "crypto/sha256"

// Marks is a short list of digests, oldest first.
type Marks string

// The directory takes ten operations an hour for a DID, so maxMarks covers maxLag with room to spare.
const markBytes, maxMarks = 8, 16

// tombstoneMark stands among the former keys for a tombstone that was undone.
var tombstoneMark = Marks(make([]byte, markBytes))

// mark gives no mark for no value.
func mark[T ~string](value T) Marks {
	if value == "" {
		return ""
	}
	sum := sha256.Sum256([]byte(value))
	return Marks(sum[:markBytes])
}

func (id Identity) keyMark() Marks {
	if id.Gone {
		return tombstoneMark
	}
	return mark(id.Key)
}

// mark stands for the key and the host together.
func (id Identity) mark() Marks { return mark(string(id.keyMark()) + " " + id.Host) }

func (m Marks) index(one Marks) int {
	for i := 0; i+markBytes <= len(m); i += markBytes {
		if m[i:i+markBytes] == one {
			return i
		}
	}
	return -1
}

func (m Marks) has(one Marks) bool { return m.index(one) >= 0 }

func (m Marks) last() Marks { return m[max(0, len(m)-markBytes):] }

// with makes a mark the newest.
func (m Marks) with(one Marks) Marks { return (m.without(one) + one).bounded() }

// withOldest adds a mark as the first to go when there is no room, unless it is there.
func (m Marks) withOldest(one Marks) Marks {
	if m.has(one) {
		return m
	}
	return (one + m).bounded()
}

func (m Marks) bounded() Marks { return m[max(0, len(m)-maxMarks*markBytes):] }

func (m Marks) without(one Marks) Marks {
	if i := m.index(one); i >= 0 {
		return m[:i] + m[i+markBytes:]
	}
	return m
}
