package cli

import (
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
	"strings"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

// The docs' Go examples may use these packages without importing them.
var exampleImports = []string{
	"bytes", "context", "database/sql", "embed", "encoding/json", "errors", "log/slog", "net/http", "testing", "time",
	"sluice.dev/sluice", "sluice.dev/sluice/sluicetest",
}

// exampleScope declares what the examples leave to their reader.
const exampleScope = `
type Doc struct{}

var (
	ctx           context.Context
	r             *http.Request
	t             *testing.T
	v1, v2        sluice.App
	question      string
	model         interface{ Ask(context.Context, string, func([]byte) error) error }
	askModel      func(context.Context, string) ([]byte, error)
	countPageView func(context.Context)
	loadDoc       func(*sql.Tx) (*Doc, error)
	verifyToken   func(string) (string, error)
)
`

var appField = regexp.MustCompile(`(?m)^[A-Z]\w*: `)

// exampleFile makes a Go file of an example. An example is whole functions, or statements followed by fields of a sluice.App.
func exampleFile(example string) string {
	head := "package main\nimport (\"" + strings.Join(exampleImports, `"; "`) + "\")" + exampleScope
	if strings.HasPrefix(example, "func ") {
		return head + example
	}
	fields := len(example)
	if at := appField.FindStringIndex(example); at != nil {
		fields = at[0]
	}
	return head + "func _() {\n" + example[:fields] + "}\nvar _ = sluice.App{\n" + example[fields:] + "}\n"
}

// compiledPackages imports exampleImports as the go command has compiled them.
func compiledPackages() types.Importer {
	list := exec.Command("go", append([]string{"list", "-export", "-f", "{{.ImportPath}} {{.Export}}"}, exampleImports...)...)
	list.Stderr = os.Stderr
	files := map[string]string{}
	for line := range strings.Lines(string(testkit.Must(list.Output()))) {
		path, file, _ := strings.Cut(strings.TrimSpace(line), " ")
		files[path] = file
	}
	return importer.ForCompiler(token.NewFileSet(), "gc", func(path string) (io.ReadCloser, error) { return os.Open(files[path]) })
}

// typeErrors leaves out unused variables and imports, since an example is only part of a program.
func typeErrors(packages types.Importer, example string) (found []error) {
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, "example.go", exampleFile(example), 0)
	if err != nil {
		return []error{err}
	}
	config := types.Config{Importer: packages, Error: func(err error) {
		if !strings.Contains(err.Error(), "and not used") {
			found = append(found, err)
		}
	}}
	_, _ = config.Check("main", positions, []*ast.File{file}, nil) // Error has had every error.
	return found
}

// An example that quotes an app under examples/ is compiled with that app.
func TestEveryGoExampleInTheDocsCompiles(t *testing.T) {
	t.Parallel()
	packages := compiledPackages()
	for _, wrong := range []string{"sluice.Mail(ctx, 7, nil)\n", "OnMail: func() {},\n"} {
		if len(typeErrors(packages, wrong)) == 0 {
			t.Errorf("this wrong example passes: %s", wrong)
		}
	}
	var apps strings.Builder
	for _, path := range testkit.Must(filepath.Glob("../../examples/*/*.go")) {
		apps.Write(testkit.Must(os.ReadFile(path)))
	}
	for path, page := range pages(t) {
		for _, example := range blocks(page, "go") {
			if strings.Contains(apps.String(), example) {
				continue
			}
			if found := typeErrors(packages, example); len(found) > 0 {
				t.Errorf("%s: %v in\n%s", path, found, example)
			}
		}
	}
}
