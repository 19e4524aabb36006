package atp_test

import (
	"encoding/json"
	"math"
	"strconv"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/ipfs/go-cid"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func extendedJSON(t *testing.T, record atp.Record) string {
	text, extended, err := record.AppendExtendedJSON(nil)
	require.NoError(t, err)
	require.True(t, extended, "%s", text)
	require.True(t, json.Valid(text), "%s", text)
	return strings.TrimSuffix(strings.TrimPrefix(string(text), `{"a":`), "}")
}

func TestAFloatKeepsItsBitsAndStaysAFloat(t *testing.T) {
	for text, f := range map[string]float64{
		"4.5": 4.5, "4.0": 4, "-0.0": math.Copysign(0, -1), "0.1": 0.1, "1e+21": 1e21, "5e-324": 5e-324, "9007199254740994.0": 1<<53 + 2,
	} {
		require.Equal(t, text, extendedJSON(t, encode(object{"a": f})))
	}
	rng := testenv.Rand(t)
	for range 10_000 {
		f := math.Float64frombits(rng.Uint64())
		if math.IsNaN(f) || math.IsInf(f, 0) {
			continue
		}
		record := encode(object{"a": f})
		back, err := strconv.ParseFloat(extendedJSON(t, record), 64)
		require.NoError(t, err)
		read, _ := record.Float("a")
		require.Equal(t, [2]float64{f, f}, [2]float64{back, read})
	}
	for _, short := range []string{"\xf9\x44\x80", "\xfa\x40\x90\x00\x00"} {
		require.Equal(t, "4.5", extendedJSON(t, atp.Record("\xa1\x61a"+short)))
	}
}

func TestFloatReadsAnyNumberAndNothingElse(t *testing.T) {
	record := encode(object{"a": 4.5, "b": -4, "c": "4", "d": true, "e": 7})
	for name, want := range map[string]float64{"a": 4.5, "b": -4, "c": 0, "d": 0, "e": 7, "absent": 0} {
		f, ok := record.Float(name)
		require.Equal(t, want, f, name)
		require.Equal(t, want != 0, ok, name)
	}
	_, ok := record.Int("a")
	require.False(t, ok)
}

func TestLinksAndBlobsOfNewKindsHaveJSON(t *testing.T) {
	for _, start := range []string{"\x01\x55\x1e\x20", "\x01\x55\x13\x40", "\x01\x70\x12\x20", "\x01\xa9\x02\x12\x20"} { // BLAKE3, SHA-512 and two codecs
		raw := []byte(start + strings.Repeat("d", int(start[len(start)-1])))
		want, err := cid.Cast(raw)
		require.NoError(t, err)
		link := cbor.Tag{Number: 42, Content: append([]byte{0}, raw...)}
		require.Equal(t, `{"$link":"`+want.String()+`"}`, extendedJSON(t, encode(object{"a": link})))
		if want.Type() == cid.Raw {
			require.Contains(t, extendedJSON(t, encode(object{"a": blob(object{"ref": link})})), want.String())
		}
	}
	require.Contains(t, extendedJSON(t, encode(object{"a": blob(object{"alt": "a cat"})})), `"alt":"a cat"`)
}

func TestAnUnknownReservedFieldIsAnOrdinaryOne(t *testing.T) {
	text, extended, err := verifytest.Encode(object{"$via": 1}).AppendExtendedJSON(nil)
	require.NoError(t, err)
	require.False(t, extended)
	require.JSONEq(t, `{"$via":1}`, string(text))
}
