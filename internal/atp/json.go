package atp

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/larkfeed/atmirror/internal/atp/dagcbor"
)

// Limits on what AppendJSON converts.
const (
	MaxRecordDepth    = 512    // maps and arrays inside one another, the record included; twice what the reference PDS serves
	MaxContainerItems = 131072 // in one map or array
	MaxMapKeyBytes    = 8192
	maxSafeInteger    = 1<<53 - 1 // JavaScript rounds anything larger
)

// ErrNoJSON is wrapped by every error of AppendJSON.
var ErrNoJSON = errors.New("record has no JSON form")

var (
	errNotMap      = errors.New("it is not a map")
	errTooDeep     = fmt.Errorf("it nests deeper than %d", MaxRecordDepth)
	errTooMany     = fmt.Errorf("a map or array has more than %d items", MaxContainerItems)
	errLongKey     = fmt.Errorf("a key is longer than %d bytes", MaxMapKeyBytes)
	errKeyOrder    = errors.New("keys are repeated or out of order")
	errReservedKey = errors.New("a map has the key $link, $bytes or __proto__")
	errInteger     = errors.New("an integer is beyond 53 bits")
	errSimple      = errors.New("it holds an undefined value, an infinity or a NaN")
	errUTF8        = errors.New("text is not UTF-8")
	errLink        = errors.New("a tag is not a link with a version 1 CID")
	errTypeField   = errors.New("$type is empty or not text")
	errBlob        = errors.New("a blob lacks a raw ref, a mimeType or a size")
)

// converter reads a record for its JSON form.
type converter struct {
	dagcbor.Reader
	extended bool
}

// AppendJSON appends the record's JSON form. It refuses, returning dst at its old length, a record
// that has none which a JavaScript client would read as it was written.
func (r Record) AppendJSON(dst []byte) ([]byte, error) {
	out, _, err := r.AppendExtendedJSON(dst)
	return out, err
}

// AppendExtendedJSON is AppendJSON, and also reports whether the record uses the room that the data model keeps for
// growth: a float, a link of a new kind or a blob with a new field. Strict clients, such as @atproto/tap, refuse those today.
func (r Record) AppendExtendedJSON(dst []byte) (_ []byte, extended bool, _ error) {
	in := converter{Reader: dagcbor.NewReader(r)}
	if len(r) == 0 || dagcbor.Major(r[0]>>5) != dagcbor.Map {
		in.Fail(errNotMap)
	}
	out := appendValue(dst, &in, 1)
	if err := in.End(); err != nil {
		return dst, false, fmt.Errorf("%w: %w", ErrNoJSON, err)
	}
	return out, in.extended, nil
}

func appendValue(dst []byte, in *converter, depth int) []byte {
	item := in.Rest()
	switch {
	case len(item) > 0 && dagcbor.Major(item[0]>>5) == dagcbor.Text:
		return appendString(dst, &in.Reader, in.Text())
	case len(item) > 0 && dagcbor.Major(item[0]>>5) == dagcbor.Tag:
		return appendLink(dst, in)
	case in.AtFloat():
		return appendFloat(dst, in)
	}
	major, n := in.Head()
	if in.Err() != nil {
		return dst
	}
	switch major {
	case dagcbor.Bytes:
		return append(base64.RawStdEncoding.AppendEncode(append(dst, `{"$bytes":"`...), in.Take(int(n))), `"}`...)
	case dagcbor.Uint, dagcbor.NegInt:
		switch {
		case n > maxSafeInteger-uint64(major):
			in.Fail(errInteger)
		case major == dagcbor.NegInt:
			return strconv.AppendInt(dst, -1-int64(n), 10)
		default:
			return strconv.AppendUint(dst, n, 10)
		}
	case dagcbor.Array, dagcbor.Map:
		switch {
		case depth > MaxRecordDepth:
			in.Fail(errTooDeep)
		case n > MaxContainerItems:
			in.Fail(errTooMany)
		case major == dagcbor.Map:
			return appendMap(dst, in, item, int(n), depth)
		default:
			return appendArray(dst, in, int(n), depth)
		}
	default:
		switch item[0] {
		case dagcbor.False:
			return append(dst, "false"...)
		case dagcbor.True:
			return append(dst, "true"...)
		case dagcbor.Null:
			return append(dst, "null"...)
		}
		in.Fail(errSimple)
	}
	return dst
}

func appendLink(dst []byte, in *converter) []byte {
	cid := ReadAnyLink(&in.Reader)
	if cid == nil || cid[0] != 1 {
		in.Fail(errLink)
		return dst
	}
	dst = append(dst, `{"$link":"`...)
	if len(cid) == len(CID{}) && CID(cid).Valid() && (cid[1] == CodecCBOR || cid[1] == CodecRaw) {
		return append((*CID)(cid).appendText(dst), `"}`...)
	}
	in.extended = true
	return append(base32Lower.AppendEncode(append(dst, 'b'), cid), `"}`...)
}

// appendFloat writes the fewest digits that give the same float, and always a point or an exponent.
func appendFloat(dst []byte, in *converter) []byte {
	f, start := in.Float(), len(dst)
	if in.extended = true; math.IsNaN(f) || math.IsInf(f, 0) {
		in.Fail(errSimple)
		return dst
	}
	if size := math.Abs(f); size != 0 && (size < 1e-6 || size >= 1e21) {
		return strconv.AppendFloat(dst, f, 'e', -1, 64)
	}
	if dst = strconv.AppendFloat(dst, f, 'f', -1, 64); bytes.IndexByte(dst[start:], '.') < 0 {
		dst = append(dst, ".0"...)
	}
	return dst
}

func appendArray(dst []byte, in *converter, items, depth int) []byte {
	dst = append(dst, '[')
	for i := 0; i < items && in.Err() == nil; i++ {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = appendValue(dst, in, depth+1)
	}
	return append(dst, ']')
}

// appendMap converts the entries of self, whose head has been read.
func appendMap(dst []byte, in *converter, self Record, entries, depth int) []byte {
	dst = append(dst, '{')
	var last []byte
	for i := 0; i < entries && in.Err() == nil; i++ {
		key := in.Text()
		if i > 0 {
			if !dagcbor.KeyFollows(key, last) {
				in.Fail(errKeyOrder)
			}
			dst = append(dst, ',')
		}
		if last = key; len(key) > MaxMapKeyBytes {
			in.Fail(errLongKey)
		}
		switch string(key) {
		case "$link", "$bytes", "__proto__":
			in.Fail(errReservedKey)
		case "$type":
			ahead := in.Reader
			if name := ahead.Text(); len(name) == 0 {
				in.Fail(errTypeField)
			} else if string(name) == "blob" {
				in.checkBlob(self, entries)
			}
		}
		dst = appendValue(append(appendString(dst, &in.Reader, key), ':'), in, depth+1)
	}
	return append(dst, '}')
}

// checkBlob takes the map that self starts with.
func (in *converter) checkBlob(self Record, entries int) {
	if entries != 4 {
		const maxBytes = 4 << 10 // so that blobs inside one another cannot cost the square of their depth
		in.extended, self = true, self[:min(len(self), maxBytes)]
	}
	if !self.validBlob() {
		in.Fail(errBlob)
	}
}

func (r Record) validBlob() bool {
	at := r.seek([]string{"ref"})
	ref := ReadAnyLink(&at)
	size, sized := r.Int("size")
	mime, _ := r.TextBytes("mimeType")
	return ref != nil && ref[1] == CodecRaw && sized && size >= 0 && bytes.IndexByte(mime, '/') >= 0
}

// appendString quotes text. Most text is plain ASCII, which it copies and checks a word at a time.
func appendString(dst []byte, in *dagcbor.Reader, text []byte) []byte {
	n, start := len(text), len(dst)
	dst = slices.Grow(dst, n+2)
	out := dst[start : start+n+2]
	out[0], out[n+1] = '"', '"'
	var marks uint64 // has a high bit set if some byte is not plain
	switch le := binary.LittleEndian; {
	case n >= 8:
		for i := 0; i < n-8; i += 8 {
			word := le.Uint64(text[i:])
			le.PutUint64(out[1+i:], word)
			marks |= word | escapes(word)
		}
		word := le.Uint64(text[n-8:])
		le.PutUint64(out[n-7:], word)
		marks |= word | escapes(word)
	case n >= 4:
		first, last := le.Uint32(text), le.Uint32(text[n-4:])
		le.PutUint32(out[1:], first)
		le.PutUint32(out[n-3:], last)
		word := uint64(first)<<32 | uint64(last)
		marks = word | escapes(word)
	case n > 0:
		out[1], out[1+n/2], out[n] = text[0], text[n/2], text[n-1]
		word := ' '*eachByte&^0xffffff | uint64(text[0])<<16 | uint64(text[n/2])<<8 | uint64(text[n-1])
		marks = word | escapes(word)
	}
	if marks&highBits != 0 {
		return appendEscaped(dst, in, text)
	}
	return dst[:start+n+2]
}

// appendEscaped quotes any text.
func appendEscaped(dst []byte, in *dagcbor.Reader, text []byte) []byte {
	const hex = "0123456789abcdef"
	dst = append(dst, '"')
	copied := 0
	var seen uint64 // every byte so far, ORed together
	for i := 0; i < len(text); {
		if len(text)-i >= 8 {
			if word := binary.LittleEndian.Uint64(text[i:]); escapes(word)&highBits == 0 {
				seen |= word
				i += 8
				continue
			}
		}
		c := text[i]
		seen |= uint64(c)
		if i++; c >= ' ' && c != '"' && c != '\\' {
			continue
		}
		dst = append(dst, text[copied:i-1]...)
		switch copied = i; {
		case c == '\n':
			dst = append(dst, '\\', 'n')
		case c < ' ':
			dst = append(dst, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		default:
			dst = append(dst, '\\', c)
		}
	}
	if seen&highBits != 0 && !utf8.Valid(text) {
		in.Fail(errUTF8)
	}
	return append(append(dst, text[copied:]...), '"')
}

const (
	eachByte = 0x0101010101010101
	highBits = 0x80 * eachByte
)

// escapes has a high bit set if any byte of word is a control character, a quote or a backslash.
func escapes(word uint64) uint64 {
	return ((word - ' '*eachByte) | ((word ^ '"'*eachByte) - eachByte) | ((word ^ '\\'*eachByte) - eachByte)) &^ word
}
