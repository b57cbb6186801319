package report

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

// NotChecked begins a violation which says that the lab could not check a promise, and not that the promise was broken.
// It is listed with the others, so that nothing which reads a report can pass such a run.
const NotChecked = "not checked: "

// shownOfAKind is how many like violations the summary has. The JSON and the page have all.
const shownOfAKind = 3

var particulars = regexp.MustCompile(`"(\\.|[^"\\])*"|[0-9a-f]*[0-9][0-9a-f]*`)

// Kind is the same for violations that differ only in their numbers and quoted bytes.
func Kind(violation string) string { return particulars.ReplaceAllString(violation, "") }

func (r *Report) brokeAPromise() bool {
	return slices.ContainsFunc(r.Violations, func(v string) bool { return !strings.HasPrefix(v, NotChecked) })
}

func (r *Report) writeViolations(w io.Writer) {
	seen, hidden := map[string]int{}, 0
	for _, v := range r.Violations {
		kind := Kind(v)
		if seen[kind]++; seen[kind] > shownOfAKind {
			hidden++
		} else if text, ok := strings.CutPrefix(v, NotChecked); ok {
			fmt.Fprintf(w, "NOT CHECKED\t%s\n", text)
		} else {
			fmt.Fprintf(w, "VIOLATION\t%s\n", v)
		}
	}
	if hidden > 0 {
		fmt.Fprintf(w, "MORE\tthe report in JSON has %d more of these kinds\n", hidden)
	}
}
