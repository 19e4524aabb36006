package version_test

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/constant"
	"go/types"
	"reflect"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/version/pintest"
)

// calls has each call between nodes under its name, the envelopes under the functions that add them, and the errors that are known by their text.
func (s *source) calls() pintest.Pins {
	pins := pintest.Pins{"errors": s.keptErrors()}
	isName := func(f *types.Func, p *types.Var) bool {
		return packageOf(f) == "peer" && strings.HasPrefix(f.Name(), "Handle") && p.Name() == "name"
	}
	s.flowsInto(isName, func(at site, arg ast.Expr, _ bool) {
		name := "via-" + packageOf(at.in) + "." + strings.ToLower(at.in.Name())
		if value := s.Types[arg].Value; value != nil {
			name = constant.StringVal(value)
			pins.Add(name, "served")
		}
		for i, t := range slices.Collect(s.Instances[at.name].TypeArgs.Types()) {
			if _, open := t.(*types.TypeParam); !open {
				pins.Add(name, s.shape(at.callee.Signature().TypeParams().At(i).Obj().Name(), t, "cbor")...)
			}
		}
	})
	return pins
}

func (s *source) keptErrors() (texts []string) {
	values := map[string]ast.Expr{}
	for _, file := range s.files {
		for node := range ast.Preorder(file) {
			if spec, ok := node.(*ast.ValueSpec); ok && len(spec.Values) == 1 {
				values[file.Name.Name+"."+spec.Names[0].Name] = spec.Values[0]
			}
		}
	}
	for _, at := range s.sites {
		for _, arg := range at.Args {
			if kept := s.Uses[lastName(arg)]; at.name.Name == "KeepErrors" && kept != nil {
				texts = append(texts, types.ExprString(cmp.Or(values[packageOf(kept)+"."+kept.Name()], arg)))
			}
		}
	}
	slices.Sort(texts)
	return slices.Compact(texts)
}

// encodedTypes has each type that is handed to the CBOR library, or written as JSON.
func (s *source) encodedTypes() pintest.Pins {
	pins := pintest.Pins{}
	for _, library := range []string{"cbor", "json"} {
		s.flowsInto(takesValue(library), func(at site, arg ast.Expr, _ bool) {
			t := pointee(s.TypeOf(arg))
			if types.IsInterface(t) {
				return
			}
			name := types.TypeString(t, (*types.Package).Name)
			if named, ok := t.(*types.Named); !ok || s.packages[named.Obj().Pkg().Path()] == nil {
				name = strings.TrimSuffix(at.file, ".go") + "-" + name
			}
			pins[fileName(name)+"."+library] = s.shape("value", t, library)
		})
	}
	return pins
}

// takesValue leaves out JSON that is only read, which comes from other people's servers.
func takesValue(library string) func(*types.Func, *types.Var) bool {
	return func(f *types.Func, p *types.Var) bool {
		empty, _ := p.Type().Underlying().(*types.Interface)
		return packageOf(f) == library && empty != nil && empty.Empty() && (library == "cbor" || f.Name() != "Unmarshal" && f.Name() != "Decode")
	}
}

func fileName(name string) string {
	words := strings.FieldsFunc(strings.ReplaceAll(name, "/", "."), func(r rune) bool { return strings.ContainsRune("[]{}*;:,\"\\ ", r) })
	name = strings.Join(words, "-")
	return name[:min(len(name), 100)]
}

func pointee(t types.Type) types.Type {
	if p, ok := types.Unalias(t).(*types.Pointer); ok {
		return pointee(p.Elem())
	}
	return types.Unalias(t)
}

// shape describes a type as a library encodes it, with a line for each part.
func (s *source) shape(root string, t types.Type, library string) (lines []string) {
	var describe func(path string, t types.Type, note string, outer []types.Type)
	describe = func(path string, t types.Type, note string, outer []types.Type) {
		say := func(what string) { lines = append(lines, path+": "+what+note) }
		t = pointee(t)
		if own := ownEncoding(t, library); own != "" {
			say(types.TypeString(t, (*types.Package).Name) + " by " + own)
			return
		} else if slices.Contains(outer, t) {
			say("as further out")
			return
		}
		switch outer = append(outer, t); u := t.Underlying().(type) {
		case *types.Basic:
			say(types.Typ[u.Kind()].Name())
			for _, choice := range s.choices(t) {
				lines = append(lines, path+" may be "+choice)
			}
		case *types.Map:
			say("map")
			describe(path+"[key]", u.Key(), "", outer)
			describe(path+"[]", u.Elem(), "", outer)
		case interface{ Elem() types.Type }:
			if length, _, _ := strings.Cut(t.Underlying().String(), "]"); isByte(u.Elem()) {
				say(length + "]byte")
			} else {
				say(length + "]")
				describe(path+"[]", u.Elem(), "", outer)
			}
		case *types.Struct:
			fields, isArray := encodedFields(u, library)
			if isArray {
				say(fmt.Sprint("array of ", len(fields)))
			} else {
				say(pintest.Fields)
			}
			for _, f := range fields {
				describe(path+"."+f.key, f.Type(), f.note, outer)
			}
		default:
			say(t.String())
		}
	}
	describe(root, t, "", nil)
	return lines
}

func isByte(t types.Type) bool { return types.Identical(t, types.Typ[types.Byte]) }

func ownEncoding(t types.Type, library string) string {
	for _, method := range map[string][]string{"cbor": {"MarshalCBOR", "MarshalBinary"}, "json": {"MarshalJSON", "MarshalText"}}[library] {
		if found, _, _ := types.LookupFieldOrMethod(t, true, nil, method); found != nil {
			return method
		}
	}
	return ""
}

// choices lists the constants of one of the node's own types.
func (s *source) choices(t types.Type) (all []string) {
	named, ok := t.(*types.Named)
	if !ok || named.Obj().Pkg() == nil || s.packages[named.Obj().Pkg().Path()] == nil {
		return nil
	}
	scope := s.packages[named.Obj().Pkg().Path()].Scope()
	for _, name := range scope.Names() {
		if c, ok := scope.Lookup(name).(*types.Const); ok && c.Type().String() == t.String() {
			all = append(all, c.Val().ExactString()+" # "+name)
		}
	}
	return all
}

type field struct {
	*types.Var
	key, note string
}

func encodedFields(t *types.Struct, library string) (fields []field, isArray bool) {
	for i := range t.NumFields() {
		f, tags := field{Var: t.Field(i)}, reflect.StructTag(t.Tag(i))
		key, options, _ := strings.Cut(cmp.Or(tags.Get(library), tags.Get("json")), ",")
		if isArray = isArray || strings.Contains(options, "toarray"); key == "-" || !f.Exported() && !f.Embedded() {
			continue
		}
		switch {
		case isArray:
			key = fmt.Sprint(len(fields))
		case f.Embedded() && key == "":
			key = "(" + f.Name() + ")"
		case strings.Contains(options, "keyasint"):
			key = "#" + key
		}
		if f.key = cmp.Or(key, f.Name()); strings.Contains(options, "omit") {
			f.note = pintest.Optional
		}
		if !strings.EqualFold(f.key, f.Name()) && !f.Embedded() {
			f.note += " # " + f.Name()
		}
		fields = append(fields, f)
	}
	return fields, isArray
}
