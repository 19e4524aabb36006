package cluster

import (
	"encoding/json"
	"hash/crc32"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/version"
)

// fieldsOfVersion6 are those of a layout that its released program keeps and sums. Never add to them.
var fieldsOfVersion6 = strings.Fields(`
	Cluster Version Shards Replicas Active Required Restoring RestoredFrom Rewound AwaitsList Origin Present Recovered Founders FoundedIn Nodes Removed Barred Place
	Nodes.ID Nodes.Addr Nodes.Zone Nodes.Draining Nodes.Leaving Nodes.Dead Nodes.Expected Nodes.Outlived
	Recovered.At Recovered.Date Recovered.Count Recovered.Closed Recovered.Refilling Recovered.Lacks Recovered.Witness Recovered.Accepted`)

// setFields gives a value to every field that is wanted.
func setFields(v reflect.Value, path string, wanted func(string) bool) reflect.Value {
	inner := func(t reflect.Type) reflect.Value { return setFields(reflect.New(t).Elem(), path, wanted) }
	switch t := v.Type(); {
	case t.Kind() == reflect.Struct:
		for f := range t.Fields() {
			if f.IsExported() && wanted(path+f.Name) {
				setFields(v.FieldByIndex(f.Index), path+f.Name+".", wanted)
			}
		}
	case t.Kind() == reflect.Map:
		v.Set(reflect.MakeMap(t))
		v.SetMapIndex(inner(t.Key()), inner(t.Elem()))
	case t.Kind() == reflect.Slice:
		v.Set(reflect.Append(v, inner(t.Elem())))
	case t.Kind() == reflect.Bool:
		v.SetBool(true)
	default:
		v.Set(reflect.ValueOf(version.Sixth).Convert(t))
	}
	return v
}

func TestBeforeTheRaiseTheNodeFileSumsOnlyWhatTheReleaseKnows(t *testing.T) {
	var ours, theirs layout
	setFields(reflect.ValueOf(&ours).Elem(), "", func(string) bool { return true })
	setFields(reflect.ValueOf(&theirs).Elem(), "", func(name string) bool { return slices.Contains(fieldsOfVersion6, name) })
	text, err := json.Marshal(nodeFile{Node: 1, Layout: &theirs})
	require.NoError(t, err)
	require.Equal(t, crc32.ChecksumIEEE(text), (&nodeFile{Node: 1, Layout: &ours}).checksum(), "while the required version is 6, checksum must leave a new field out")
}
