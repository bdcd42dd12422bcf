package docs

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var (
	// errorTable captures the rows of a table whose first column quotes the product.
	errorTable = regexp.MustCompile(`(?m)^\| (?:Error|Problem) \|.*\n.*\n((?:\|.*\n)+)`)
	// masked matches the codes that get their ERR only as they are sent.
	masked = regexp.MustCompile(`^ERR (TRYAGAIN|CLUSTERDOWN)`)
)

// productStrings returns the string literals of the server and its commands, without tests and checkers.
func productStrings(t *testing.T) (texts []string) {
	collect := func(node ast.Node) bool {
		if literal, ok := node.(*ast.BasicLit); ok && literal.Kind == token.STRING {
			text, _ := strconv.Unquote(literal.Value)
			texts = append(texts, text)
		}
		return true
	}
	visit := func(name string, _ fs.DirEntry, err error) error {
		if name == "../../internal/check" {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.SkipObjectResolution)
		if err == nil {
			ast.Inspect(file, collect)
		}
		return err
	}
	for _, root := range []string{"../../cmd", "../../internal"} {
		if err := filepath.WalkDir(root, visit); err != nil {
			t.Fatal(err)
		}
	}
	return texts
}

// quotation matches the texts that a quote could be from. Three dots in it stand for anything.
func quotation(quote string) *regexp.Regexp {
	quote = masked.ReplaceAllString(strings.Trim(quote, "`"), "$1")
	return regexp.MustCompile(strings.ReplaceAll(regexp.QuoteMeta(quote), regexp.QuoteMeta("..."), ".*"))
}

func TestTroubleshootingQuotesTheProduct(t *testing.T) {
	page, err := os.ReadFile("../../docs/troubleshooting.md")
	tables := errorTable.FindAllStringSubmatch(string(page), -1)
	if len(tables) == 0 {
		t.Fatalf("found no table of errors: %v", err)
	}
	texts := productStrings(t)
	for _, table := range tables {
		for row := range strings.Lines(table[1]) {
			quotes := code.FindAllString(strings.Split(row, "|")[1], -1)
			if len(quotes) == 0 {
				t.Errorf("this row quotes no error: %s", row)
			}
			for _, quote := range quotes {
				if !slices.ContainsFunc(texts, quotation(quote).MatchString) {
					t.Errorf("the product never says %s", quote)
				}
			}
		}
	}
}
