package atp

import (
	"fmt"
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

// RevAt returns the revision for a time and a 10-bit clock identifier.
func RevAt(t time.Time, clock uint16) Rev {
	return Rev(t.UnixMicro())<<clockBits | Rev(clock&(1<<clockBits-1))
}

// ParseRev reads a TID. It sets no bound on the time, since some hosts use counters.
func ParseRev(s string) (Rev, error) {
	r, ok := RevFromText(s)
	if !ok {
		return 0, fmt.Errorf("%.40q is not a TID", s)
	}
	return r, nil
}

// RevFromText is ParseRev for hot paths: it takes bytes too, and never allocates.
func RevFromText[T string | []byte](s T) (r Rev, ok bool) {
	if len(s) != tidLen || s[0] > 'j' {
		return 0, false
	}
	for i := range tidLen {
		switch c := s[i]; {
		case c >= '2' && c <= '7':
			r = r<<5 | Rev(c-'2')
		case c >= 'a' && c <= 'z':
			r = r<<5 | Rev(c-'a'+6)
		default:
			return 0, false
		}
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
	for shift := 60; r != 0 && shift >= 0; shift -= 5 {
		dst = append(dst, tidAlphabet[r>>shift&31])
	}
	return dst, nil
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
