package version

import "fmt"

// A cluster has one version, which is committed in its log. It decides the formats that the nodes speak and write,
// and the rules by which the log is applied. docs/architecture.md says how to add one.
const (
	// First is the version that a cluster of an earlier release takes by itself. Every later one is the operator's choice.
	First = 3
	// V4 is the version of release 038032ff.
	V4 = 4
	// V5 guards whatever a program of version 4 does not understand: rules of apply, messages and files.
	V5 = 5
	// Newest is the highest version that this program supports.
	Newest = V5
	// Oldest is the lowest version at which this program takes part in a cluster. It opens data of any earlier one.
	Oldest = First
)

// Program is a release, and the versions of a cluster that it supports.
type Program struct {
	Release        string
	Oldest, Newest uint8
}

// This returns the running program.
func This() Program { return Program{String(), Oldest, Newest} }

// TooNew is the error of a program that has met a version which it does not support.
type TooNew struct {
	// What has the version, such as "the cluster".
	What    string
	Version uint8
	// Needs is a release that supports the version, if one is known.
	Needs string
	Runs  Program
}

func (e *TooNew) Error() string {
	needs := "a release"
	if e.Needs != "" {
		needs = "release " + e.Needs + ", or another"
	}
	return fmt.Sprintf("%s is at version %d, and release %s supports none above %d: run %s that supports version %d",
		e.What, e.Version, e.Runs.Release, e.Runs.Newest, needs, e.Version)
}

// CheckNotPast fails if the program no longer supports a version. what is whatever has that version.
func (p Program) CheckNotPast(what string, v uint8) error {
	if v >= p.Oldest {
		return nil
	}
	return fmt.Errorf("%s is at version %d, and release %s supports none below %d: upgrade one version at a time, and end each step with `driftproof upgrade finish`",
		what, v, p.Release, p.Oldest)
}
