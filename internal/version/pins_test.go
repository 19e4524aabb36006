package version_test

// These tests find the encodings by reading the node's source, so that none has to be registered.

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/version"
	"github.com/larkfeed/atmirror/internal/version/pintest"
)

const module = "github.com/larkfeed/atmirror"

// othersFormats matches the files that write only what AT Protocol, Parquet, Tap, Jetstream or the public routes define.
var othersFormats = regexp.MustCompile(`^(verify|atp/dagcbor|export/files|jetstream|nodeapi)/|^(atp/(json|base32)|feed/(json|websocket)|tap/render)\.go`)

func TestPins(t *testing.T) {
	s := readSource(t)
	program := pintest.Pins{}
	for v := version.Oldest; v <= version.Newest; v++ {
		program.Add("versions", strconv.Itoa(v))
	}
	for set, pins := range map[string]pintest.Pins{pintest.Program: program, "calls": s.calls(), "types": s.encodedTypes(), pintest.Writers: s.writers()} {
		t.Run(set, func(t *testing.T) { pintest.Check(t, set, pins) })
	}
}

// source is the internal packages of a node, with their types.
type source struct {
	types.Info
	files    map[string]*ast.File // by their paths below internal/
	packages map[string]*types.Package
	sites    []site
}

// site is a call of a function, a method or append.
type site struct {
	*ast.CallExpr
	file   string
	in     *types.Func // nil outside any
	name   *ast.Ident
	callee *types.Func // nil for a builtin
}

func readSource(t *testing.T) *source {
	list := exec.CommandContext(t.Context(), "go", "list", "-export", "-deps", "-json=ImportPath,Dir,Export,GoFiles,CgoFiles", module)
	list.Stderr = t.Output()
	out, err := list.Output()
	require.NoError(t, err)
	s := &source{files: map[string]*ast.File{}, packages: map[string]*types.Package{}, Info: types.Info{
		Types: map[ast.Expr]types.TypeAndValue{}, Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{}, Instances: map[*ast.Ident]types.Instance{},
	}}
	positions, exports := token.NewFileSet(), map[string]string{}
	conf := types.Config{FakeImportC: true, Importer: importer.ForCompiler(positions, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })}
	for in := json.NewDecoder(bytes.NewReader(out)); in.More(); {
		var p struct {
			ImportPath, Dir, Export string
			GoFiles, CgoFiles       []string
		}
		require.NoError(t, in.Decode(&p))
		exports[p.ImportPath] = p.Export
		dir, internal := strings.CutPrefix(p.ImportPath, module+"/internal/")
		if !internal || othersFormats.MatchString(dir+"/") {
			continue
		}
		var files []*ast.File
		for _, name := range append(p.GoFiles, p.CgoFiles...) {
			file, err := parser.ParseFile(positions, filepath.Join(p.Dir, name), nil, parser.SkipObjectResolution)
			require.NoError(t, err)
			files = append(files, file)
		}
		s.packages[p.ImportPath], err = conf.Check(p.ImportPath, positions, files, &s.Info)
		require.NoError(t, err)
		for i, name := range p.GoFiles {
			if path := dir + "/" + name; !othersFormats.MatchString(path) {
				s.addFile(path, files[i])
			}
		}
	}
	return s
}

func (s *source) addFile(path string, file *ast.File) {
	s.files[path] = file
	for _, decl := range file.Decls {
		var in *types.Func
		if f, ok := decl.(*ast.FuncDecl); ok {
			in, _ = s.Defs[f.Name].(*types.Func)
		}
		for node := range ast.Preorder(decl) {
			if call, ok := node.(*ast.CallExpr); ok {
				name := lastName(call.Fun)
				if callee, _ := s.Uses[name].(*types.Func); callee != nil || name != nil && name.Name == "append" {
					s.sites = append(s.sites, site{call, path, in, name, callee})
				}
			}
		}
	}
}

// lastName returns c for a.b.c or a.c[T], or nil.
func lastName(e ast.Expr) *ast.Ident {
	switch e := e.(type) {
	case *ast.Ident:
		return e
	case *ast.SelectorExpr:
		return e.Sel
	case *ast.IndexExpr:
		return lastName(e.X)
	case *ast.IndexListExpr:
		return lastName(e.X)
	}
	return nil
}

// parameter names one by its function's full name and its position.
type parameter struct {
	function string
	index    int
}

// flowsInto visits each argument that reaches a parameter which is sought, directly or through other functions' parameters.
// forwarded says that the argument is itself a parameter, whose own arguments are visited too.
func (s *source) flowsInto(sought func(*types.Func, *types.Var) bool, visit func(at site, arg ast.Expr, forwarded bool)) {
	reaching, seen := map[parameter]bool{}, map[ast.Expr]bool{}
	for known := -1; known < len(reaching); {
		known = len(reaching)
		for _, at := range s.sites {
			if at.callee == nil {
				continue
			}
			params, function := at.callee.Signature().Params(), at.callee.Origin().FullName()
			for i, arg := range at.Args[:min(len(at.Args), params.Len())] {
				if seen[arg] || !sought(at.callee, params.At(i)) && !reaching[parameter{function, i}] {
					continue
				}
				from, forwarded := s.asParameter(at.in, arg)
				if seen[arg] = true; forwarded {
					reaching[from] = true
				}
				visit(at, arg, forwarded)
			}
		}
	}
}

func (s *source) asParameter(of *types.Func, arg ast.Expr) (parameter, bool) {
	if name, ok := arg.(*ast.Ident); ok && of != nil {
		for i := range of.Signature().Params().Len() {
			if of.Signature().Params().At(i) == s.Uses[name] {
				return parameter{of.FullName(), i}, true
			}
		}
	}
	return parameter{}, false
}

func packageOf(o types.Object) string {
	if o.Pkg() == nil {
		return ""
	}
	return o.Pkg().Name()
}
