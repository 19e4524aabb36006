package atmirror

import (
	"fmt"
	"reflect"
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

// The types that are converted whole need no entry, since the compiler compares them.
func TestThePublicTypesKeepInStep(t *testing.T) {
	for _, pair := range [][2]any{
		{AppConfig{}, app.Config{}}, {Change{}, app.Change{}}, {Batch{}, app.Batch{}}, {Op{}, atp.Op{}}, {Entry{}, atp.Entry{}},
		{Record{}, atp.Record{}}, {Rev(0), atp.Rev(0)}, {Reader{}, query.Reader{}}, {RepoInfo{}, query.RepoInfo{}},
		{LogPage{}, query.LogPage{}}, {LogItem{}, query.LogItem{}},
	} {
		assert.Equal(t, exported(pair[1]), exported(pair[0]), "%T", pair[0])
	}
}
