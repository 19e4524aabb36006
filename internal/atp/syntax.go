package atp

import (
	"fmt"
	"strings"
)

// Longest identifiers, in bytes.
const (
	MaxDIDBytes       = 2048
	MaxNSIDBytes      = 317
	MaxRecordKeyBytes = 512
	maxHandleBytes    = 253
	maxLabelBytes     = 63
)

// charset is a table, because every path of every export passes through here.
type charset [256]bool

const (
	lower  = "abcdefghijklmnopqrstuvwxyz"
	letter = lower + "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	alnum  = letter + "0123456789"
)

var (
	lowerChars     = newCharset(lower)
	letterChars    = newCharset(letter)
	alnumChars     = newCharset(alnum)
	labelChars     = newCharset(alnum + "-")
	didChars       = newCharset(alnum + "._:%-")
	recordKeyChars = newCharset(alnum + "._:~-")
)

func newCharset(members string) (set charset) {
	for _, c := range []byte(members) {
		set[c] = true
	}
	return set
}

// matches reports whether s is 1 to limit characters of the set.
func (set *charset) matches(s string, limit int) bool {
	if s == "" || len(s) > limit {
		return false
	}
	for i := range len(s) {
		if !set[s[i]] {
			return false
		}
	}
	return true
}

// ValidDID reports whether s has the syntax of a DID, of any method.
func ValidDID(s string) bool {
	rest, ok := strings.CutPrefix(s, "did:")
	method, id, _ := strings.Cut(rest, ":")
	return ok && len(s) <= MaxDIDBytes && lowerChars.matches(method, MaxDIDBytes) &&
		didChars.matches(id, MaxDIDBytes) && s[len(s)-1] != ':' && s[len(s)-1] != '%'
}

// CheckDID accepts the DIDs that can be resolved. One that is merely well formed
// would be waited for in vain.
func CheckDID(did string) error {
	id, plc := strings.CutPrefix(did, "did:plc:")
	switch {
	case ValidHandle(strings.TrimPrefix(did, "@")):
		return fmt.Errorf("%.80q is a handle, not a DID", did)
	case !ValidDID(did) || !plc && !strings.HasPrefix(did, "did:web:"):
		return fmt.Errorf("%.80q is not a did:plc or a did:web", did)
	case plc && (len(id) != 24 || strings.Trim(id, "abcdefghijklmnopqrstuvwxyz234567") != ""):
		return fmt.Errorf("%.80q is mistyped: a did:plc ends in 24 characters of a-z and 2-7", did)
	case !plc && !isWebName(did[len("did:web:"):]):
		return fmt.Errorf("%.80q is mistyped: a did:web ends in a host's name, in small letters and with no final full stop", did)
	}
	return nil
}

// isWebName reports whether s is a host's name in its usual spelling, with or without a port.
func isWebName(s string) bool {
	name, port, hasPort := strings.Cut(s, "%3A")
	return name == strings.ToLower(name) && (name == "localhost" || ValidHandle(name)) && (!hasPort || port != "" && strings.Trim(port, "0123456789") == "")
}

// ValidNSID reports whether s has the syntax of a collection name.
func ValidNSID(s string) bool {
	dot := strings.LastIndexByte(s, '.')
	if dot < 0 || len(s) > MaxNSIDBytes {
		return false
	}
	name := s[dot+1:]
	return letterChars[s[0]] && validDomain(s[:dot]) && alnumChars.matches(name, maxLabelBytes) && letterChars[name[0]]
}

// ValidHandle reports whether s has the syntax of a handle.
func ValidHandle(s string) bool {
	return len(s) <= maxHandleBytes && validDomain(s) && letterChars[s[strings.LastIndexByte(s, '.')+1]]
}

// validDomain reports whether s is two or more dot-separated DNS labels.
func validDomain(s string) bool {
	labels := 0
	for label := range strings.SplitSeq(s, ".") {
		if !labelChars.matches(label, maxLabelBytes) || label[0] == '-' || label[len(label)-1] == '-' {
			return false
		}
		labels++
	}
	return labels >= 2
}

// ValidRecordKey reports whether s has the syntax of a record key.
func ValidRecordKey(s string) bool {
	return recordKeyChars.matches(s, MaxRecordKeyBytes) && s != "." && s != ".."
}

// ValidPath reports whether s is "collection/key" with both parts valid.
func ValidPath(s string) bool {
	collection, rkey := SplitPath(s)
	return ValidNSID(collection) && ValidRecordKey(rkey)
}

// Paths checks a run of paths, of which most are in the collection of the one before. The zero value is ready.
type Paths struct {
	prefix [64]byte // a valid collection, and a slash
	n      int
}

// Valid is ValidPath. It does not keep s.
func (p *Paths) Valid(s string) bool {
	if n := p.n; n > 0 && len(s) >= n && s[:n] == string(p.prefix[:n]) {
		return ValidRecordKey(s[n:])
	} else if !ValidPath(s) {
		return false
	}
	if n := strings.IndexByte(s, '/') + 1; n <= len(p.prefix) {
		p.n = copy(p.prefix[:], s[:n])
	}
	return true
}

// SplitPath returns the collection and the record key of a path.
func SplitPath(path string) (collection, rkey string) {
	collection, rkey, _ = strings.Cut(path, "/")
	return collection, rkey
}
