package manual

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	goBlock = regexp.MustCompile("(?s)```go\n(.*?)```")
	comment = regexp.MustCompile(`//.*`)
	// A page may leave out the check of an error, and has an ellipsis where it leaves out more.
	check    = regexp.MustCompile(`(?m)^\s*must\(t, err\)$`)
	ellipsis = regexp.MustCompile(`(?m)^\s*(// )?\.\.\..*$`)
)

func read(t *testing.T, patterns ...string) map[string]string {
	texts := map[string]string{}
	for _, pattern := range patterns {
		files, err := filepath.Glob(pattern)
		must(t, err)
		for _, file := range files {
			text, err := os.ReadFile(file)
			must(t, err)
			texts[file] = string(text)
		}
	}
	return texts
}

func words(code string) string {
	return strings.Join(strings.Fields(comment.ReplaceAllString(code, "")), " ")
}

func TestTheTestsHaveAllGoCodeOfTheManual(t *testing.T) {
	var tested string
	for _, code := range read(t, "*_test.go", "../client/migrate_test.go") {
		tested += words(check.ReplaceAllString(code, ""))
	}
	blocks := 0
	for page, text := range read(t, "../../../README.md", "../../../docs/*/*.md") {
		for _, block := range goBlock.FindAllStringSubmatch(text, -1) {
			blocks++
			for _, lines := range ellipsis.Split(block[1], -1) {
				if !strings.Contains(tested, words(lines)) {
					t.Errorf("no test runs this code of %s:\n%s", page, lines)
				}
			}
		}
	}
	if blocks == 0 {
		t.Error("found no code")
	}
}
