package version

import "fmt"

// A cluster has one version, which is committed in its log. It decides the formats that the nodes speak and write,
// and the rules by which the log is applied. docs/internals/architecture.md says how to add one.
const (
	// First is the first version that was committed as such. A node that knows nothing of its cluster reports it.
	First = 3
	// V4 is the version of release 0.4.0.
	V4 = 4
	// V5 is the version of release 0.5.0.
	V5 = 5
	// V6 is the version of release 0.6.0.
	V6 = 6
	// V7 is the version of releases 0.7.0 and 0.7.1.
	V7 = 7
	// V8 guards whatever a program of version 7 does not understand: rules of apply, messages and files.
	V8 = 8

	// Newest is the highest version that this program supports.
	Newest = 8
	// Oldest is the lowest version at which this program serves. It opens data of any earlier one, and its
	// leader then commits this version before the doors serve.
	Oldest = Newest - 1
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

// CheckBeside fails unless two programs can work together in a cluster that is known to have reached version v.
// Each would speak its own oldest version in place of an earlier one, so they must then have the same.
func (p Program) CheckBeside(other Program, v uint8) error {
	if v > other.Newest {
		return &TooNew{What: "the cluster", Version: v, Needs: p.Release, Runs: other}
	}
	if p.Oldest < other.Oldest {
		p, other = other, p
	}
	if v >= p.Oldest || p.Oldest == other.Oldest {
		return nil
	}
	return fmt.Errorf("the cluster is at version %d, and release %s serves only from version %d on, so it cannot run beside the earlier release %s: "+
		"either roll every node to a release whose newest version is %[3]d and run `driftproof upgrade finish`, "+
		"or stop every node and start them all on the later release", v, p.Release, p.Oldest, other.Release)
}
