package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

// A mention is a span or a line of code, up to any pipe, comment or command that it passes on.
var mention = regexp.MustCompile("(?m)(?:`|^ *|[|;&] |\\$ )(driftproof )?([a-z][a-z-]* [^`|#&\n]*)")

func subcommand(of *kong.Node, name string) *kong.Node {
	if i := slices.IndexFunc(of.Children, func(n *kong.Node) bool { return n.Name == name }); i >= 0 {
		return of.Children[i]
	}
	return nil
}

func hasFlag(command *kong.Node, name string) bool {
	return slices.ContainsFunc(slices.Concat(command.AllFlags(false)...), func(f *kong.Flag) bool { return f.Name == name })
}

// It covers the commands in the running text too, which name the program or begin a span with one of its commands.
func TestTheManualNamesOnlyCommandsAndFlagsThatExist(t *testing.T) {
	root, checked := newParser(new(commands)).Model.Node, 0
	pages, _ := filepath.Glob("../../docs/*/*.md")
	for _, page := range append(pages, "../../README.md", "../../CHANGELOG.md") {
		text, err := os.ReadFile(page)
		if err != nil {
			t.Fatal(err)
		}
		for _, found := range mention.FindAllStringSubmatch(string(text), -1) {
			own, _, _ := strings.Cut(found[2], " -- ")
			words := strings.Fields(own)
			command := subcommand(root, words[0])
			if found[1] == "" && (command == nil || found[0][0] != '`') || words[0] == "bulletin" { // that line is signed, not run
				continue
			}
			if command != nil && len(command.Children) > 0 && len(words) > 1 && words[1][0] >= 'a' {
				command = subcommand(command, words[1])
			}
			if checked++; command == nil {
				t.Errorf("%s has the unknown command %q", page, own)
				continue
			}
			for _, word := range words {
				if flag, is := strings.CutPrefix(strings.Split(word, "=")[0], "--"); is && !hasFlag(command, flag) {
					t.Errorf("%s has %q, with the unknown flag %s", page, own, word)
				}
			}
		}
	}
	if checked < 100 {
		t.Errorf("found only %d commands", checked)
	}
}
