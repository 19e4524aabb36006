package atp

import (
	"encoding/binary"
	"fmt"
	"strings"
	"time"
)

// Seq is a position in one relay's stream. It means nothing on another relay.
type Seq int64

// Rev is a repo's revision: the value of a TID. Revs order as their text does. Zero means none.
type Rev uint64

const (
	tidLen      = 13
	tidAlphabet = "234567abcdefghijklmnopqrstuvwxyz"
	clockBits   = 10
)

// A load reads and writes several TIDs for each record, and a branch on each character is often mispredicted.
var tidValues, tidPairs = func() (values [256]uint8, pairs [1 << 10]uint16) {
	for c := range values {
		values[c] = uint8(strings.IndexByte(tidAlphabet, byte(c)))
	}
	for i := range pairs {
		pairs[i] = uint16(tidAlphabet[i>>5])<<8 | uint16(tidAlphabet[i&31])
	}
	return values, pairs
}()

// RevAt returns the revision for a time and a 10-bit clock identifier.
func RevAt(t time.Time, clock uint16) Rev {
	return Rev(t.UnixMicro())<<clockBits | Rev(clock&(1<<clockBits-1))
}

// ParseRev reads a TID. It sets no bound on the time, since some hosts use counters.
func ParseRev(s string) (Rev, error) {
	r, ok := RevFromText(s)
	if !ok {
		return 0, fmt.Errorf("%.40q is not a TID", strings.Clone(s)) // So s need not be on the heap.
	}
	return r, nil
}

// RevFromText is ParseRev for hot paths: it takes bytes too, and never allocates.
func RevFromText[T string | []byte](s T) (r Rev, ok bool) {
	if len(s) != tidLen || s[0] > 'j' {
		return 0, false
	}
	var all uint8
	for i := range tidLen {
		value := tidValues[s[i]]
		r, all = r<<5|Rev(value), all|value
	}
	if all >= 32 {
		return 0, false
	}
	return r, true
}

// Time returns the moment that the revision claims.
func (r Rev) Time() time.Time { return time.UnixMicro(int64(r >> clockBits)) }

// String returns the TID, or "" for none.
func (r Rev) String() string {
	var buf [tidLen]byte
	text, _ := r.AppendText(buf[:0])
	return string(text)
}

// AppendText appends what String returns. It never fails.
func (r Rev) AppendText(dst []byte) ([]byte, error) {
	if r == 0 {
		return dst, nil
	}
	pair := func(shift int) uint64 { return uint64(tidPairs[r>>shift&1023]) }
	dst = binary.BigEndian.AppendUint64(append(dst, tidAlphabet[r>>60]), pair(50)<<48|pair(40)<<32|pair(30)<<16|pair(20))
	return binary.BigEndian.AppendUint32(dst, uint32(pair(10)<<16|pair(0))), nil
}

// MarshalText implements encoding.TextMarshaler.
func (r Rev) MarshalText() ([]byte, error) { return r.AppendText(nil) }

// UnmarshalText implements encoding.TextUnmarshaler. Empty text gives none.
func (r *Rev) UnmarshalText(text []byte) (err error) {
	if *r = 0; len(text) > 0 {
		*r, err = ParseRev(string(text))
	}
	return err
}

// IsCounter reports whether a revision is no date. Some hosts write a sequence number there, which reads as one in 1970.
func IsCounter(r Rev) bool { return r.Time().Before(time.Unix(0, 0).AddDate(20, 0, 0)) }
