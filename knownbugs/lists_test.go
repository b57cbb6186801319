package knownbugs

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// found returns the first group of each match in a file.
func found(t *testing.T, file, pattern string) (groups []string) {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(text, -1) {
		groups = append(groups, string(match[1]))
	}
	return groups
}

// trials returns the names of the trials and of the tests that are expected to fail.
func trials(t *testing.T) (names []string) {
	listed := found(t, "expected.tsv", `(?m)^(\S+)\t(?:steady|loose|heavy)\t.`)
	slices.Sort(listed)
	folders, _ := fs.Glob(os.DirFS("testdata"), "*")
	folders = slices.DeleteFunc(folders, func(folder string) bool { return folder == "harness" })
	if !slices.Equal(listed, folders) {
		t.Errorf("expected.tsv lists\n%v\nand testdata has\n%v", listed, folders)
	}
	names = folders
	if err := filepath.WalkDir("../internal", func(file string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(file, "_test.go") {
			names = append(names, found(t, file, `func (TestKnownBug\w+)`)...)
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
	return names
}

func TestKnownIssuesAndTrialsAreInStep(t *testing.T) {
	named := found(t, "../docs/reference/guarantees.md", `knownbugs/testdata/([\w-]+)`)
	named = append(named, found(t, "../docs/reference/guarantees.md", `(TestKnownBug\w+)`)...)
	issues := found(t, "../README.md", `(?s)\n## Known issues\n(.*)`)[0]
	for _, match := range regexp.MustCompile(`(?m)^\|(.*)\|$`).FindAllStringSubmatch(issues, -1) {
		row := match[1]
		cell := strings.TrimSpace(row[strings.LastIndex(row, "|")+1:])
		if cell == "" {
			t.Errorf("this known issue names no trial:%s", row)
		} else if cell != "Trial" && cell != "---" {
			named = append(named, strings.Split(strings.ReplaceAll(cell, "`", ""), ", ")...)
		}
	}
	all := trials(t)
	for _, name := range all {
		if !slices.Contains(named, name) {
			t.Errorf("no known issue or assumption names %s", name)
		}
	}
	scenarios, _ := fs.Glob(os.DirFS(".."), "scenarios/*.toml")
	for _, name := range named {
		if !slices.Contains(all, name) && !slices.Contains(scenarios, name) {
			t.Errorf("the manual names %s, which does not exist", name)
		}
	}
}
