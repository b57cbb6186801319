// Package prefix says which names a prefix covers. Keys, retention rules, consumer groups, feeds and lists all use it.
//
// A prefix that ends in a letter or digit is a whole name. It covers that name and the names under it, so "scans" covers
// "scans" and "scans/7", but not "scans-hr/7". Any other prefix, such as "scans/" or "dock-", covers every name that
// starts with it. So does any prefix that is followed by "*". journal/prefixes.md has the options.
package prefix

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

const wildcard = "*"

// Prefix is a parsed prefix. The zero value covers every name.
type Prefix struct {
	// Stem is what every covered name starts with.
	Stem string
	// Whole says that a covered name ends after the stem, or goes on with a slash.
	Whole bool
}

// Parse reads a prefix as users write it.
func Parse(text string) Prefix {
	last, _ := utf8.DecodeLastRuneInString(text)
	return Prefix{strings.TrimSuffix(text, wildcard), unicode.In(last, unicode.Letter, unicode.Number, unicode.Mark)}
}

// Partial returns the prefix that covers every name that starts with stem. Until version 3, every prefix meant that.
func Partial(stem string) Prefix { return Prefix{Stem: stem} }

// String returns the shortest text that parses as p.
func (p Prefix) String() string {
	if Parse(p.Stem) == p {
		return p.Stem
	}
	return p.Stem + wildcard
}

// Covers reports whether a name is under the prefix.
func Covers[Name string | []byte](p Prefix, name Name) bool {
	n := len(p.Stem)
	return len(name) >= n && string(name[:n]) == p.Stem && (!p.Whole || len(name) == n || name[n] == '/')
}

// Includes reports whether p covers every name that other covers.
func (p Prefix) Includes(other Prefix) bool {
	return Covers(p, other.Stem) && (!p.Whole || other.Whole || other.Stem != p.Stem)
}

// Overlaps reports whether some name is under both prefixes.
func (p Prefix) Overlaps(other Prefix) bool { return p.Includes(other) || other.Includes(p) }
