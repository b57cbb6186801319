package operations

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	markdownCode    = regexp.MustCompile("(?s)```.*?```")
	markdownSpan    = regexp.MustCompile("`[^`\n]*`")
	markdownLink    = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	markdownHeading = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor     = regexp.MustCompile(`[^\pL\pN _-]`)
)

func prose(path string) (string, error) {
	text, err := os.ReadFile(path)
	return markdownCode.ReplaceAllString(string(text), ""), err
}

// leadsSomewhere reports whether a link's file exists, and has the heading that the link may name.
func leadsSomewhere(page, link string) bool {
	file, anchor, _ := strings.Cut(link, "#")
	if file != "" {
		page = filepath.Join(filepath.Dir(page), file)
	}
	if anchor == "" {
		_, err := os.Stat(page)
		return err == nil
	}
	text, _ := prose(page)
	return slices.ContainsFunc(markdownHeading.FindAllStringSubmatch(text, -1), func(heading []string) bool {
		return strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor
	})
}

func TestNoLinkInTheDocsIsDead(t *testing.T) {
	const root = "../../.."
	links := 0
	err := filepath.WalkDir(root, func(page string, d fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case d.IsDir() && page != root && (strings.HasPrefix(d.Name(), ".") || d.Name() == "node_modules"):
			return fs.SkipDir
		case filepath.Ext(page) != ".md":
			return nil
		}
		text, err := prose(page)
		for _, link := range markdownLink.FindAllStringSubmatch(markdownSpan.ReplaceAllString(text, ""), -1) {
			if links++; !strings.Contains(link[1], "://") && !leadsSomewhere(page, link[1]) {
				t.Errorf("%s links to %s, which does not exist", page, link[1])
			}
		}
		return err
	})
	if err != nil || links == 0 {
		t.Fatalf("found %d links: %v", links, err)
	}
}
