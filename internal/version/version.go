// Package version says which build this is, and which versions of a cluster it supports.
package version

import "runtime/debug"

// number is this release's. The client packages and the changelog repeat it.
const number = "0.8.0"

// release is set by the release script, with -ldflags -X.
var release string

// String returns the release's name. Any other build from a clone has its commit too, as in 0.8.0+72a1eb5d.
func String() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			if s.Key == "vcs.revision" {
				return number + "+" + s.Value[:min(len(s.Value), 8)]
			}
		}
	}
	return number
}
