package atmirror

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/query"
)

// exported lists a type's fields and methods.
func exported(value any) (names []string) {
	typ := reflect.TypeOf(value)
	for method := range reflect.PointerTo(typ).Methods() {
		names = append(names, method.Name+"()")
	}
	if typ.Kind() == reflect.Struct {
		for field := range typ.Fields() {
			if field.IsExported() {
				names = append(names, fmt.Sprint(field.Name, " ", field.Type.Kind(), " ", field.Tag))
			}
		}
	}
	return names
}

// notForApps are the members that serve only the store and the outlets.
var notForApps = []string{
	"atp.Record.AppendExtendedJSON()", "atp.Record.StandsFor()",
	"atp.Op.Entry()", "atp.Op.OldEntry()", "atp.Op.Odd string ", "atp.Op.OddPrev string ", "atp.Entry.CIDText()", `atp.Entry.Odd string cbor:",omitempty"`,
}

// The types that are converted whole need no entry, since the compiler compares them.
func TestThePublicTypesKeepInStep(t *testing.T) {
	for _, pair := range [][2]any{
		{AppConfig{}, app.Config{}}, {Change{}, app.Change{}}, {Batch{}, app.Batch{}}, {Op{}, atp.Op{}}, {Entry{}, atp.Entry{}},
		{Record{}, atp.Record{}}, {Rev(0), atp.Rev(0)}, {Reader{}, query.Reader{}}, {RepoInfo{}, query.RepoInfo{}},
		{LogPage{}, query.LogPage{}}, {LogItem{}, query.LogItem{}},
	} {
		inner := slices.DeleteFunc(exported(pair[1]), func(name string) bool { return slices.Contains(notForApps, fmt.Sprintf("%T.%s", pair[1], name)) })
		if i := slices.IndexFunc(inner, func(name string) bool { return strings.HasPrefix(name, "FirstSeen uint64") }); i >= 0 {
			inner[i] = "FirstSeen struct " // Apps get a time.Time.
		}
		assert.Equal(t, inner, exported(pair[0]), "%T", pair[0])
	}
}
