package backlinks

import (
	"bytes"
	"encoding/hex"
)

// appendNormal appends the one spelling of a link, by section 6.2.2 of RFC 3986. An AT-URI also loses
// its last slashes. A DID is compared letter for letter, in an AT-URI too.
func appendNormal(dst, link []byte) []byte {
	start := len(dst)
	scheme, rest, _ := bytes.Cut(link, []byte(":"))
	dst = append(append(dst, scheme...), ':')
	toLower(dst[start:])
	if string(dst[start:]) == "did:" {
		return append(dst, rest...)
	}
	isAT := string(dst[start:]) == "at:"
	if after, ok := bytes.CutPrefix(rest, []byte("//")); ok {
		var authority []byte
		if authority, rest = cutBefore(after, "/?#"); isAT && bytes.HasPrefix(authority, []byte("did:")) {
			dst = append(append(dst, "//"...), authority...)
		} else {
			host := bytes.LastIndexByte(authority, '@') + 1
			dst = appendUnescaped(append(dst, "//"...), authority[:host])
			start = len(dst)
			dst = appendUnescaped(dst, authority[host:])
			toLower(dst[start:])
			dst = bytes.TrimSuffix(dst, []byte(":"))
		}
	}
	path, rest := cutBefore(rest, "?#")
	start = len(dst)
	dst = appendUnescaped(dst, path)
	if path = withoutDots(dst[start:]); isAT {
		path = bytes.TrimRight(path, "/")
	}
	return appendUnescaped(dst[:start+len(path)], rest)
}

func cutBefore(text []byte, marks string) (before, rest []byte) {
	if at := bytes.IndexAny(text, marks); at >= 0 {
		return text[:at], text[at:]
	}
	return text, nil
}

// appendUnescaped undoes the escapes that are never needed, and puts the others in capitals.
func appendUnescaped(dst, text []byte) []byte {
	const digits = "0123456789ABCDEF"
	for {
		before, after, found := bytes.Cut(text, []byte("%"))
		if dst = append(dst, before...); !found {
			return dst
		}
		var decoded [1]byte
		n, _ := hex.Decode(decoded[:], after[:min(2, len(after))]) // n says whether it is an escape.
		switch c := decoded[0]; {
		case n == 0:
			dst = append(dst, '%')
		case isLetter(c) || c-'0' <= 9 || c == '-' || c == '.' || c == '_' || c == '~':
			dst = append(dst, c)
		default:
			dst = append(dst, '%', digits[c>>4], digits[c&15])
		}
		text = after[2*n:]
	}
}

// withoutDots resolves the segments . and .. of an absolute path, in place.
func withoutDots(path []byte) []byte {
	if !bytes.Contains(path, []byte("/.")) || path[0] != '/' {
		return path
	}
	out := path[:0]
	for rest := path; len(rest) > 0; {
		var segment []byte
		segment, rest = cutBefore(rest[1:], "/")
		switch string(segment) {
		case "..":
			out = out[:max(bytes.LastIndexByte(out, '/'), 0)]
		case ".":
		default:
			out = append(append(out, '/'), segment...)
			continue
		}
		if len(rest) == 0 {
			out = append(out, '/')
		}
	}
	return out
}
