package cli

import (
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

type completionCmd struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"One of ${enum}."`
}

func (completionCmd) Help() string {
	return `Examples, for the shell's start-up file:

    source <(driftproof completion bash)
    source <(driftproof completion zsh)
    driftproof completion fish | source`
}

// Each script hands the words up to the cursor to the hidden command `complete`, and falls back on file names.
var completionScripts = map[string]string{
	"bash": `_driftproof() { COMPREPLY=($("$1" complete -- "${COMP_WORDS[@]:1:COMP_CWORD}" 2>/dev/null)); }
complete -o default -F _driftproof driftproof`,
	"zsh": `_driftproof() { compadd -- ${(f)"$(${words[1]} complete -- "${(@)words[2,CURRENT]}" 2>/dev/null)"} || _files; }
compdef _driftproof driftproof`,
	"fish": `complete -c driftproof -a '(set -l word (commandline -ct); driftproof complete -- (commandline -opc)[2..] "$word" 2>/dev/null)'`,
}

func (c completionCmd) Run(a *app) error {
	a.out.printf("%s\n", completionScripts[c.Shell])
	return nil
}

type completeCmd struct {
	Words []string `arg:""`
}

func (c completeCmd) Run(a *app, parser *kong.Kong) error {
	before, word := c.Words[:len(c.Words)-1], c.Words[len(c.Words)-1]
	for _, candidate := range candidates(parser.Model.Node, before, strings.HasPrefix(word, "-")) {
		if strings.HasPrefix(candidate, word) {
			a.out.printf("%s\n", candidate)
		}
	}
	return nil
}

// candidates returns the words that can follow those before.
func candidates(node *kong.Node, before []string, flagsWanted bool) (words []string) {
	if slices.Contains(before, "--") {
		return nil
	}
	for _, word := range before {
		if i := slices.IndexFunc(node.Children, func(child *kong.Node) bool { return child.Name == word }); i >= 0 {
			node = node.Children[i]
		}
	}
	for _, flag := range slices.Concat(node.AllFlags(true)...) {
		if len(before) > 0 && before[len(before)-1] == "--"+flag.Name && !flag.IsBool() {
			return choices(flag.Value)
		}
		if flagsWanted && !misplaced(flag, node) {
			words = append(words, "--"+flag.Name)
		}
	}
	for _, child := range node.Children {
		if !child.Hidden {
			words = append(words, child.Name)
		}
	}
	for _, arg := range node.Positional {
		words = append(words, choices(arg)...)
	}
	return words
}

func choices(v *kong.Value) []string {
	return strings.FieldsFunc(v.Enum, func(r rune) bool { return r == ',' })
}
