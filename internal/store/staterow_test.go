package store

import (
	"math"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/verify"
)

// A field that is added to actor.State but not to the codec fails here.
func TestEveryFieldOfTheStateIsStored(t *testing.T) {
	var whole actor.State
	for _, field := range reflect.VisibleFields(reflect.TypeFor[actor.State]()) {
		if field.Anonymous {
			continue
		}
		var s, back actor.State
		v := reflect.ValueOf(&s).Elem().FieldByIndex(field.Index)
		switch {
		case v.CanInt():
			v.SetInt(math.MinInt64 + int64(field.Index[0]))
		case v.CanUint():
			v.SetUint(math.MaxUint64 - uint64(field.Index[0]))
		case v.Kind() == reflect.Bool:
			v.SetBool(true)
		case v.Kind() == reflect.String:
			v.SetString("\x00\xff" + field.Name)
		case field.Name == "InLog":
			s.InLog = actor.InLog{Load: 1, Last: 2, Hidden: 3, Reason: "r", Had: 4, HadNot: "5", Streamed: 6, Ahead: 7, Untold: true, Retold: true}
		default:
			v.Set(reflect.ValueOf(verify.EmptyRoot))
		}
		require.NoError(t, DecodeState(encodeState(&s), &back))
		require.Equal(t, s, back, field.Name)
		reflect.ValueOf(&whole).Elem().FieldByIndex(field.Index).Set(v)
	}
	var back actor.State
	row := encodeState(&whole)
	require.NoError(t, DecodeState(append(row, "a later version's field"...), &back))
	require.Equal(t, whole, back)
	require.ErrorIs(t, DecodeState(row[:len(row)-1], &back), ErrCorrupt)
}
