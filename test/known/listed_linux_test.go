package known

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

const idPattern = `[A-Z]+\d+(?:[._]\d+)?`

var (
	issueLine     = regexp.MustCompile(`(?m)^- \*\*(` + idPattern + `)\*\*`)
	excusedRow    = regexp.MustCompile(`(?m)^\| (` + idPattern + `(?:, ` + idPattern + `)*) \|`)
	testOfAnIssue = regexp.MustCompile(`^Test(` + idPattern + `)`)
)

func TestEachKnownIssueHasALineAndATestOrAReason(t *testing.T) {
	listed, tested := idsIn("../../README.md", issueLine), idsOfTests(t)
	excused := strings.Split(strings.Join(idsIn("README.md", excusedRow), ", "), ", ")
	for _, s := range scripts() {
		tested = append(tested, s.id)
	}
	for _, id := range slices.Concat(tested, excused) {
		if !slices.Contains(listed, id) {
			t.Errorf("%s has a test or a reason for none, and no line in the README", id)
		}
	}
	for i, id := range listed {
		if slices.Contains(tested, id) == slices.Contains(excused, id) {
			t.Errorf("%s must have either a test, or a reason in test/known/README.md", id)
		}
		if slices.Contains(listed[:i], id) {
			t.Errorf("%s has two lines in the README", id)
		}
	}
}

func idsIn(path string, pattern *regexp.Regexp) (ids []string) {
	for _, match := range pattern.FindAllSubmatch(testkit.Must(os.ReadFile(path)), -1) {
		ids = append(ids, string(match[1]))
	}
	return ids
}

// idsOfTests looks at every function in the repository that calls testkit.KnownIssue.
func idsOfTests(t *testing.T) (ids []string) {
	testkit.Must(0, filepath.WalkDir("../..", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.Name() == "node_modules" || entry.Name() == ".git") && entry.IsDir() {
			return fs.SkipDir
		} else if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		for _, name := range callersOfKnownIssue(path) {
			if match := testOfAnIssue.FindStringSubmatch(name); match != nil {
				ids = append(ids, strings.ReplaceAll(match[1], "_", "."))
			} else if name != "TestScripts" {
				t.Errorf("%s: the name of %s does not begin with its issue's id", path, name)
			}
		}
		return nil
	}))
	return ids
}

func callersOfKnownIssue(path string) (names []string) {
	for _, declared := range testkit.Must(parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)).Decls {
		function, isFunction := declared.(*ast.FuncDecl)
		if !isFunction {
			continue
		}
		for node := range ast.Preorder(function) {
			if selector, ok := node.(*ast.SelectorExpr); ok && selector.Sel.Name == "KnownIssue" {
				names = append(names, function.Name.Name)
				break
			}
		}
	}
	return names
}
