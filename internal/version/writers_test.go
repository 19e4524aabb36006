package version_test

import (
	"go/ast"
	"go/constant"
	"go/token"
	"go/types"
	"regexp"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/version/pintest"
)

// laysOutBytes matches the full names of the functions that build a key, a row or a frame, or store one.
var laysOutBytes = regexp.MustCompile(`encoding/binary\.(\w+\)\.)?(Append|Put|Write|Encode)|hash/crc32\.|xxhash/v2\.Sum|\.WriteJSON$|` +
	`pebble/v2\.(Batch|DB)\)\.(Set|Merge)$|store\.Writes\)\.(set|merge|setCBOR)$`)

// writers has, for each file that lays out bytes by hand, the calls that do so and the constants that may get into them.
// No sample needs to reach that code. Variables have no names here, and other logic is left out.
func (s *source) writers() pintest.Pins {
	byFile := pintest.Pins{}
	var last site
	for _, at := range s.sites {
		if nested := last.CallExpr != nil && at.file == last.file && at.End() <= last.End(); !nested && s.writes(at) {
			last = at
			byFile.Add(at.file, s.spell(at.CallExpr))
			byFile.Add(at.file, slices.DeleteFunc(s.choicesIn(at), func(c string) bool { return slices.Contains(byFile[at.file], c) })...)
		}
	}
	s.flowsInto(takesValue("cbor"), func(at site, _ ast.Expr, _ bool) { byFile.Add(at.file) })
	pins := pintest.Pins{}
	for file, lines := range byFile {
		if lines = append(s.marks(s.files[file]), lines...); len(lines) > 0 {
			pins[fileName(strings.TrimSuffix(file, ".go"))] = lines
		}
	}
	return pins
}

func (s *source) writes(at site) bool {
	if strings.HasPrefix(strings.ToLower(at.name.Name), "append") {
		result, _ := s.TypeOf(at.CallExpr).Underlying().(*types.Slice)
		return result != nil && isByte(result.Elem())
	}
	signature := at.callee.Signature()
	takesField := slices.ContainsFunc(at.Args, func(arg ast.Expr) bool { address, ok := arg.(*ast.UnaryExpr); return ok && address.Op == token.AND })
	return laysOutBytes.MatchString(at.callee.FullName()) || takesField && (isCodec(signature.Recv()) || isCodec(signature.Params().At(0)))
}

// isCodec reports whether v is the store's codec, or holds one.
func isCodec(v *types.Var) bool {
	if v == nil || packageOf(v) != "store" {
		return false
	}
	found, _, _ := types.LookupFieldOrMethod(v.Type(), true, v.Pkg(), "writing")
	return found != nil
}

// spell gives an expression with values for its constants and _ for its variables.
func (s *source) spell(e ast.Expr) string {
	if e == nil {
		return ""
	} else if value := s.Types[e].Value; value != nil {
		return value.ExactString()
	}
	switch e := e.(type) {
	case *ast.Ident:
		if _, variable := s.Uses[e].(*types.Var); variable {
			return "_"
		}
	case *ast.SelectorExpr:
		return s.spell(e.X) + "." + e.Sel.Name
	case *ast.CallExpr:
		return s.spell(e.Fun) + "(" + s.spellAll(e.Args) + ")"
	case *ast.CompositeLit:
		return "{" + s.spellAll(e.Elts) + "}"
	case *ast.KeyValueExpr:
		return types.ExprString(e.Key) + ": " + s.spell(e.Value)
	case *ast.BinaryExpr:
		return s.spell(e.X) + e.Op.String() + s.spell(e.Y)
	case *ast.UnaryExpr:
		return e.Op.String() + s.spell(e.X)
	case *ast.StarExpr:
		return s.spell(e.X)
	case *ast.ParenExpr:
		return "(" + s.spell(e.X) + ")"
	case *ast.IndexExpr:
		return s.spell(e.X) + "[" + s.spell(e.Index) + "]"
	case *ast.SliceExpr:
		return s.spell(e.X) + "[" + s.spell(e.Low) + ":" + s.spell(e.High) + "]"
	}
	return types.ExprString(e)
}

func (s *source) spellAll(list []ast.Expr) string {
	var parts []string
	for _, e := range list {
		parts = append(parts, s.spell(e))
	}
	return strings.Join(parts, ", ")
}

// choicesIn lists the constants of the types of the fields that a call names.
func (s *source) choicesIn(at site) (all []string) {
	for node := range ast.Preorder(at.CallExpr) {
		if field, ok := node.(*ast.SelectorExpr); ok {
			all = append(all, s.choices(s.TypeOf(field))...)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// marks lists a file's constants that are texts, characters or counted by iota. Other numbers are mostly limits.
func (s *source) marks(file *ast.File) (lines []string) {
	for _, decl := range file.Decls {
		group, ok := decl.(*ast.GenDecl)
		if !ok || group.Tok != token.CONST {
			continue
		}
		for _, spec := range group.Specs {
			spec := spec.(*ast.ValueSpec)
			for i, name := range spec.Names {
				value := s.Defs[name].(*types.Const).Val()
				if value.Kind() == constant.String || spec.Values == nil || isMark.MatchString(types.ExprString(spec.Values[i])) {
					lines = append(lines, value.ExactString()+" # "+name.Name)
				}
			}
		}
	}
	return lines
}

var isMark = regexp.MustCompile(`iota|'`)
