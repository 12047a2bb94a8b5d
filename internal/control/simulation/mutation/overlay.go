package mutation

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// mutationVariable is the environment variable that selects a mutation in an instrumented binary.
const mutationVariable = "GULMORA_MUTATION"

// instrumentedFile is a source file in which each mutated function begins with one
// mutated copy of its body for each mutation. One build then serves all mutations.
type instrumentedFile struct {
	source string
	syntax *ast.File
	// variants has the inserted code by byte offset.
	variants map[int]string
}

// writeOverlay instruments the files that mutations edit, and returns the argument of `go test -overlay`.
func writeOverlay(t *testing.T, mutations []mutation) string {
	files := map[string]*instrumentedFile{}
	for _, mutated := range mutations {
		editsByPath := map[string][]sourceEdit{}
		for _, edit := range mutated.Edits {
			path := filepath.Join(sourceRoot, edit.File)
			editsByPath[path] = append(editsByPath[path], edit)
		}
		for path, edits := range editsByPath {
			if files[path] == nil {
				files[path] = parseSourceFile(t, path)
			}
			if err := files[path].addMutation(mutated.Name, edits); err != nil {
				t.Errorf("mutation %s in %s: %v: update testdata/mutations.yaml", mutated.Name, path, err)
			}
		}
	}
	if t.Failed() {
		t.FailNow()
	}
	replacements := map[string]string{}
	for path, file := range files {
		replacements[path] = writeTemporaryFile(t, filepath.Base(path), file.render())
		selector := fmt.Sprintf("package %s\nimport \"os\"\nvar activeMutation = os.Getenv(%q)\n", file.syntax.Name, mutationVariable)
		replacements[filepath.Join(filepath.Dir(path), "activemutation.go")] = writeTemporaryFile(t, "activemutation.go", selector)
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	return writeTemporaryFile(t, "overlay.json", string(overlay))
}

func parseSourceFile(t *testing.T, path string) *instrumentedFile {
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	syntax, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	require.NoError(t, err)
	return &instrumentedFile{source: string(source), syntax: syntax, variants: map[int]string{}}
}

func (f *instrumentedFile) addMutation(name string, edits []sourceEdit) error {
	var appliedCount int
	for _, edit := range edits {
		if count := strings.Count(f.source, edit.Old); count != 1 {
			return fmt.Errorf("%q occurs %d times, expected once", edit.Old, count)
		}
	}
	for _, declaration := range f.syntax.Decls {
		function, isFunction := declaration.(*ast.FuncDecl)
		if !isFunction {
			continue
		}
		start, end := int(function.Body.Lbrace-f.syntax.FileStart)+1, int(function.Body.Rbrace-f.syntax.FileStart)
		body := f.source[start:end]
		for _, edit := range edits {
			if strings.Contains(f.source[start:end], edit.Old) {
				body = strings.Replace(body, edit.Old, edit.New, 1)
				appliedCount++
			}
		}
		if body == f.source[start:end] {
			continue
		}
		if function.Type.Results == nil {
			body += "\nreturn"
		}
		f.variants[start] += fmt.Sprintf("\nif activeMutation == %q {%s\n}\n", name, body)
	}
	if appliedCount != len(edits) {
		return fmt.Errorf("only %d of %d edits are inside the body of a function", appliedCount, len(edits))
	}
	return nil
}

func (f *instrumentedFile) render() string {
	source := f.source
	for _, offset := range slices.Backward(slices.Sorted(maps.Keys(f.variants))) {
		source = source[:offset] + f.variants[offset] + source[offset:]
	}
	return source
}

func writeTemporaryFile(t *testing.T, name, content string) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}
