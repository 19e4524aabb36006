package atmirror_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func eachFile(t *testing.T, suffix string, check func(path, text string)) {
	require.NoError(t, filepath.WalkDir(".", func(path string, d fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case d.IsDir() && (d.Name() == ".git" || d.Name() == "node_modules"):
			return fs.SkipDir
		case strings.HasSuffix(path, suffix):
			var text []byte
			text, err = os.ReadFile(path)
			check(path, string(text))
		}
		return err
	}))
}

// The CBOR library leaves out both fields that share a key, and says nothing.
func TestNoTwoFieldsShareACBORKey(t *testing.T) {
	tag := regexp.MustCompile(`cbor:"([^,"]+)`)
	eachFile(t, ".go", func(path, text string) {
		file, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			s, ok := node.(*ast.StructType)
			if !ok {
				continue
			}
			seen := map[string]bool{}
			for _, field := range s.Fields.List {
				if field.Tag == nil {
					continue
				}
				if key := tag.FindStringSubmatch(field.Tag.Value); key != nil && key[1] != "-" {
					assert.False(t, seen[key[1]], "%s: %s repeats the key %s", path, field.Names, key[1])
					seen[key[1]] = true
				}
			}
		}
	})
}
