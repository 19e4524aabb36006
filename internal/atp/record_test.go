package atp_test

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/bluesky-social/indigo/atproto/atdata"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/atp/atptest"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

type object = map[string]any

var (
	encode  = verifytest.Encode
	rawCID  = atp.SumCID(atp.CodecRaw, nil)
	cborCID = atp.SumCID(atp.CodecCBOR, nil)

	like = encode(object{
		"$type": "app.bsky.feed.like", "createdAt": "2026-08-03T10:53:01.327Z",
		"subject": object{"cid": cborCID.String(), "uri": "at://" + verifytest.DID(1) + "/app.bsky.feed.post/3jzfcijpj2z2a"},
	})
	post = encode(object{
		"$type": "app.bsky.feed.post", "text": "She said \"größer\" 😀\n\\ \x00\x1f\x7f\u2028 and then a long plain run",
		"langs": []any{"de", "en"}, "n": -300, "safe": 1<<53 - 1, "low": -(1<<53 - 1), "yes": true, "no": false, "nil": nil,
		"raw": []byte{1, 2, 3, 4}, "link": verifytest.Link(cborCID), "embed": object{"image": blob(nil), "none": object{}, "list": []any{}},
	})
)

func blob(change object) object {
	b := object{"$type": "blob", "ref": verifytest.Link(rawCID), "mimeType": "image/png", "size": 0}
	for key, value := range change {
		b[key] = value
	}
	return b
}

func nested(depth int) atp.Record {
	return slices.Concat([]byte("\xa1\x61a"), bytes.Repeat([]byte{0x81}, depth-1), []byte{0})
}

func TestAccessors(t *testing.T) {
	pair := func(value any, ok bool) []any { return []any{value, ok} }
	require.Equal(t, "app.bsky.feed.post", post.Type())
	require.Equal(t, pair("image/png", true), pair(post.Text("embed", "image", "mimeType")))
	require.Equal(t, pair(int64(-300), true), pair(post.Int("n")))
	require.Equal(t, pair(true, true), pair(post.Bool("yes")))
	require.Equal(t, pair(false, true), pair(post.Bool("no")))
	require.Equal(t, pair([]byte{1, 2, 3, 4}, true), pair(post.Bytes("raw")))
	require.Equal(t, pair(cborCID, true), pair(post.Link("link")))
	require.Equal(t, pair(encode(blob(nil)), true), pair(post.Field("embed", "image")))
	require.Equal(t, []atp.Record{encode("de"), encode("en")}, slices.Collect(post.Items("langs")))
	for _, path := range [][]string{nil, {"absent"}, {"n"}, {"nil"}, {"text", "deeper"}, {"embed", "none", "x"}, {""}} {
		require.Equal(t, pair("", false), pair(post.Text(path...)), path)
		require.Empty(t, slices.Collect(post.Items(path...)))
	}
	require.Zero(t, testing.AllocsPerRun(10, func() { like.TextBytes("subject", "uri") }))

	// Fields beside a float or a very deep value stay within reach.
	odd := encode(object{"a": 1.5, "b": cbor.RawMessage("\xf7"), "c": "\xff", "text": "hi"})
	require.Equal(t, pair("hi", true), pair(odd.Text("text")))
	require.Equal(t, pair("", false), pair(odd.Text("c")))
	deep := slices.Concat([]byte{0xa2}, nested(1 << 20)[1:], []byte("\x61b\x62hi"))
	require.Equal(t, pair("hi", true), pair(deep.Text("b")))
}

// fromJSON is a naive inverse of AppendJSON. What is malformed stays a plain map.
func fromJSON(t testing.TB, text []byte) atp.Record {
	var convert func(any) any
	convert = func(value any) any {
		switch v := value.(type) {
		case float64:
			if v == float64(int64(v)) {
				return int64(v)
			}
		case []any:
			for i := range v {
				v[i] = convert(v[i])
			}
		case object:
			link, _ := v["$link"].(string)
			if cid, err := atp.ParseCID(link); err == nil && len(v) == 1 {
				return verifytest.Link(cid)
			}
			if digits, ok := v["$bytes"].(string); ok && len(v) == 1 {
				raw, err := base64.RawStdEncoding.DecodeString(digits)
				require.NoError(t, err)
				return raw
			}
			for key := range v {
				v[key] = convert(v[key])
			}
		}
		return value
	}
	var value any
	require.NoError(t, json.Unmarshal(text, &value), "%q", text)
	return encode(convert(value))
}

func TestDataModelVectors(t *testing.T) {
	type vector struct {
		Note string
		JSON json.RawMessage
		CBOR string `json:"cbor_base64"`
		CID  atp.CID
	}
	for _, v := range atptest.Vectors[vector](t, "data-model/data-model-fixtures.json") {
		block, err := base64.RawStdEncoding.DecodeString(v.CBOR)
		require.NoError(t, err)
		require.Equal(t, v.CID, atp.SumCID(atp.CodecCBOR, block))
		text, err := atp.Record(block).AppendJSON(nil)
		require.NoError(t, err)
		require.JSONEq(t, string(v.JSON), string(text))
	}
	for _, v := range atptest.Vectors[vector](t, "data-model/data-model-valid.json") {
		text, err := fromJSON(t, v.JSON).AppendJSON(nil)
		require.NoError(t, err, v.Note)
		require.JSONEq(t, string(v.JSON), string(text))
	}
	for _, v := range atptest.Vectors[vector](t, "data-model/data-model-invalid.json") {
		_, extended, err := fromJSON(t, v.JSON).AppendExtendedJSON(nil)
		if require.Equal(t, v.Note == "float", extended, v.Note); !extended {
			require.ErrorIs(t, err, atp.ErrNoJSON, v.Note)
		}
	}
}

func refusedRecords() map[string]atp.Record {
	field := func(value any) atp.Record { return encode(object{"a": value}) }
	raw := func(value string) atp.Record { return atp.Record("\xa1\x61a" + value) }
	return map[string]atp.Record{
		"nothing":            nil,
		"array":              encode([]any{}),
		"trailing byte":      append(slices.Clone(like), 0),
		"cut":                like[:len(like)-1],
		"NaN":                field(math.NaN()),
		"infinity":           raw("\xfb\xff\xf0\x00\x00\x00\x00\x00\x00"),
		"cut float":          raw("\xfb\x40"),
		"undefined":          raw("\xf7"),
		"long integer":       raw("\x18\x01"),
		"indefinite":         raw("\x9f\xff"),
		"huge length":        raw("\x9b\x7f\xff\xff\xff\xff\xff\xff\xff"),
		"2^53":               field(1 << 53),
		"-2^53":              field(-1 << 53),
		"bad UTF-8":          field("12345678\xff2345678"),
		"surrogate":          field("\xed\xa0\x80"),
		"bad UTF-8 key":      encode(object{"\xc3": 1}),
		"integer key":        atp.Record("\xa1\x01\x01"),
		"repeated key":       atp.Record("\xa2\x61a\x01\x61a\x02"),
		"unsorted keys":      atp.Record("\xa2\x62aa\x01\x61b\x02"),
		"long key":           encode(object{strings.Repeat("k", atp.MaxMapKeyBytes+1): 1}),
		"wide":               field(make([]int, atp.MaxContainerItems+1)),
		"deep":               nested(atp.MaxRecordDepth + 1),
		"very deep":          nested(1 << 20),
		"other tag":          raw("\xc1\x01"),
		"version 0 link":     raw("\xd8\x2a\x58\x23\x00" + string(rawCID[2:])),
		"link with more":     raw("\xd8\x2a\x58\x26\x00" + string(rawCID[:]) + "x"),
		"$link key":          field(object{"$link": rawCID.String()}),
		"$bytes key":         field(object{"$bytes": "AA"}),
		"__proto__":          field(object{"__proto__": 1}),
		"empty $type":        field(object{"$type": ""}),
		"blob of CBOR":       field(blob(object{"ref": verifytest.Link(cborCID)})),
		"blob negative size": field(blob(object{"size": -1})),
		"blob bare mimeType": field(blob(object{"mimeType": "png"})),
	}
}

func TestAppendJSONRefuses(t *testing.T) {
	for name, record := range refusedRecords() {
		out, err := record.AppendJSON([]byte("kept"))
		require.ErrorIs(t, err, atp.ErrNoJSON, name)
		require.Equal(t, "kept", string(out))
	}
	_, err := nested(atp.MaxRecordDepth).AppendJSON(nil)
	require.NoError(t, err)
}

// checkJSON holds for any bytes: nothing panics, and JSON that is given out encodes to the same bytes again.
func checkJSON(t testing.TB, record atp.Record) (text []byte) {
	record.Type()
	record.Link("embed", "image", "ref")
	for item := range record.Items("langs") {
		item.Text()
	}
	record.Float("a")
	text, extended, err := record.AppendExtendedJSON(nil)
	if err != nil || extended {
		require.True(t, err != nil || json.Valid(text), "%s", text)
		return nil
	}
	require.Equal(t, record, fromJSON(t, text))
	return text
}

func TestAppendJSONAgreesWithIndigo(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	accepted := 0
	for range 20000 {
		record := atptest.Damage(rng, [][]byte{like, post}[rng.IntN(2)])
		if text := checkJSON(t, record); text != nil {
			accepted++
			decoded, err := atdata.UnmarshalCBOR(record)
			require.NoError(t, err, "%s", text)
			want, err := json.Marshal(decoded)
			require.NoError(t, err)
			require.JSONEq(t, string(want), string(text))
		}
	}
	require.InDelta(t, 10000, accepted, 8000)
}

func FuzzRecord(f *testing.F) {
	f.Add([]byte(like))
	f.Add([]byte(post))
	for _, record := range refusedRecords() {
		if len(record) < 1000 {
			f.Add([]byte(record))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) { checkJSON(t, data) })
}

func BenchmarkAppendJSON(b *testing.B) {
	for name, record := range map[string]atp.Record{"like": like, "post": post} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(record)))
			buf := make([]byte, 0, 1024)
			for b.Loop() {
				if _, err := record.AppendJSON(buf); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkRecordField(b *testing.B) {
	for b.Loop() {
		like.TextBytes("subject", "uri")
	}
}

func TestTheDeepestRecordThatTheReferencePDSServesHasJSON(t *testing.T) {
	text, err := nested(256).AppendJSON(nil)
	require.NoError(t, err)
	require.True(t, json.Valid(text))
}
