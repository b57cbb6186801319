package server

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/driftproof/driftproof/internal/version"
)

// A data folder holds an empty file named "driftproof.v<version>+<release>.<cluster>.<node id>". With the label in a
// name there are no bytes to damage, so a node can always tell whose folder it has, and whether it can read the rest.
//
// The version is the highest that the node has known its cluster to have, and the release is the one that
// recorded it, with underscores for dots. Releases before version.First wrote only "v1".
// In a restored folder the release begins with restoredMark, until its node has first started.
type label struct {
	version uint8
	release string
	cluster string
	id      string
}

var (
	labelName   = regexp.MustCompile(`^driftproof\.v([0-9]+)(?:\+([^.]*))?\.([^.]*)\.([^.]*)$`)
	notForLabel = regexp.MustCompile(`[^A-Za-z0-9+-]`)
)

const (
	maxReleaseInLabel = 100
	restoredMark      = "restored+"
)

func (l label) name() string {
	release := notForLabel.ReplaceAllString(strings.Trim(l.release, "()"), "_")
	return fmt.Sprintf("driftproof.v%d+%s.%s.%s", l.version, release[:min(len(release), maxReleaseInLabel)], l.cluster, l.id)
}

func parseLabel(name string) (label, bool) {
	parts := labelName.FindStringSubmatch(name)
	if parts == nil {
		return label{}, false
	}
	v, _ := strconv.ParseUint(parts[1], 10, 8) // one that does not fit gives the highest
	return label{uint8(v), strings.ReplaceAll(parts[2], "_", "."), parts[3], parts[4]}, true
}

// findLabel requires that the folder has exactly one label. It also says in words whose that is.
func (f *folder) findLabel(names []string) (found label, owner string, _ error) {
	var owners []string
	kind := "node"
	if slices.Contains(names, "snapshot") {
		kind = "server"
	}
	for _, name := range names {
		if l, ok := parseLabel(name); ok {
			found, f.labelFile, owners = l, name, append(owners, fmt.Sprintf("%s %s of cluster %s", kind, l.id, l.cluster))
		}
	}
	if len(owners) == 0 {
		return found, "", fmt.Errorf("%s is neither empty nor a Driftproof data folder (it holds %q): choose another folder", f.dir, names[0])
	} else if len(slices.Compact(slices.Clone(owners))) < len(owners) && slices.Contains(names, checkedInventoryFile) {
		return found, "", f.copiedAgain()
	} else if len(owners) > 1 {
		return found, "", fmt.Errorf("the data folder %s mixes the files of %s: one folder was copied over another, and neither is sound now. %s",
			f.dir, strings.Join(owners, " and "), copyAgain)
	}
	return found, owners[0], nil
}

// isRestored reports whether the label is that of a restored folder on which no node has started.
func (f *folder) isRestored() bool {
	l, _ := parseLabel(f.labelFile)
	return strings.HasPrefix(l.release, restoredMark)
}

// checkLabel requires that the folder has our label and no other, and no version above the program's newest.
func (f *folder) checkLabel(names []string) error {
	found, owner, err := f.findLabel(names)
	switch what := "the data folder " + f.dir; {
	case err != nil:
		return err
	case found.cluster != f.label.cluster || found.id != f.label.id:
		return fmt.Errorf("%s belongs to %s: check --dir, --cluster and --id", what, owner)
	case found.version > f.program.Newest:
		return &version.TooNew{What: what, Version: found.version, Needs: strings.TrimPrefix(found.release, restoredMark), Runs: f.program}
	default:
		f.label.version = found.version
		return nil
	}
}

// writeLabel labels the folder with a version. A change of the label is one rename, so there is always exactly one.
func (f *folder) writeLabel(v uint8) error {
	f.label.version = v
	name := f.label.name()
	if f.labelFile != "" {
		if f.labelFile != name { // or else only the sync failed last time
			if err := f.fs.Rename(f.labelFile, name); err != nil {
				return err
			}
		}
		f.labelFile = name
		return f.fs.SyncDir(".")
	}
	file, err := f.fs.Create(name)
	if err != nil {
		return err
	}
	f.labelFile = name
	if err = errors.Join(file.Close(), f.fs.SyncDir(".")); f.lock == nil {
		return err
	}
	return errors.Join(err, f.fs.SyncDir("..")) // claim may have made the folder
}

// track labels a folder that is empty or from before version.First, whose releases from then on refuse it. It returns
// the tracker that keeps the label up to date.
func (f *folder) track() (*version.Tracker, error) {
	if f.label.version < version.First {
		if err := f.writeLabel(version.First); err != nil {
			return nil, err
		}
	}
	return version.NewTracker(f.program, f.label.version, f.writeLabel), nil
}
