// Package version says which build this is, and which versions of a cluster it supports.
package version

import "runtime/debug"

// release is set by the release script, with -ldflags -X.
var release string

// String returns the release's name, or else the module's version.
func String() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
