package archiver

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Before version 5 the log had no address, and each set knew the archive by what it had left there. The same signs say where an
// upgraded cluster may attach it, and until then they let a set go on in its node's own setting.
//
// In a bucket that sign is a marker: two objects with one random number, or one that an operator has made. A node has the number
// in MarkerFile. In a folder, and in a bucket of an older release, it is the committed runs.

// MarkerFile lies in the set's folder.
const MarkerFile = "archive-marker"

// hasEarlierObjects reports whether the set has begun to use some place as its archive.
func (ar *Archiver) hasEarlierObjects() bool { return ar.cfg.Marker != 0 || len(ar.earlierRuns()) > 0 }

// earlierRuns returns the committed runs that have events. An earlier release uploaded the others anywhere.
func (ar *Archiver) earlierRuns() catalog.Runs {
	return slices.DeleteFunc(slices.Clone(ar.Committed()), func(a catalog.Run) bool { return a.Events == 0 })
}

// markerIn returns an object of a marker in a listing that this node accepts, or "".
func (ar *Archiver) markerIn(names []string) string {
	byOperator := ar.objectPrefix() + "marker"
	for _, name := range names {
		stem, isSecond := strings.CutSuffix(name, ".2")
		number, err := strconv.ParseUint(strings.TrimPrefix(stem, byOperator+"."), 10, 64)
		if name == byOperator || isSecond && err == nil && (ar.cfg.Marker == 0 || ar.cfg.Marker == number) && slices.Contains(names, stem+".1") {
			return name
		}
	}
	return ""
}

// checkEarlierObjects fails if the set has used an archive before one was attached, and a listing is not of that one.
// An upload that went astray leaves a copy of a committed run in a wrong bucket, so a bucket with no marker must have them all.
func (ar *Archiver) checkEarlierObjects(names []string, isFolder bool) error {
	if !ar.hasEarlierObjects() || ar.markerIn(names) != "" {
		return nil
	}
	sorted, runs, listed := slices.Sorted(slices.Values(names)), ar.earlierRuns(), 0
	for _, r := range runs {
		if _, found := slices.BinarySearch(sorted, ar.ObjectName(r.Info)); found {
			listed++
		}
	}
	if ar.cfg.Marker == 0 && (listed == len(runs) || isFolder && listed > 0) {
		return nil
	}
	return fmt.Errorf("the archive lacks the set's marker or the runs that were moved there: check that it is the right one, and is mounted. "+
		"If it is, create an object named %q under the cluster's id in it", ar.objectPrefix()+"marker")
}

// probeGrace is how long the collector spares a probe. It is well above the time for which a share's clients cache a listing.
const probeGrace = time.Hour

// isProbe reports whether a run is one that a node has written for its peers to find. It holds nothing.
func isProbe(info run.Info) bool { return info.Through == catalog.Origin }

// checkShared fails unless a majority of the set has this node's folder. With no claim, each may have a mount point of its own
// with copies of the same runs in it. Only this node can have written a probe.
func (ar *Archiver) checkShared(ctx context.Context) error {
	at, err := ar.cfg.Places.current()
	if err != nil || at.ArchivePlace != nil || !at.IsFolder() || len(ar.set.Peers()) == 0 {
		return err
	}
	var b bytes.Buffer
	extent := run.Extent{Through: catalog.Origin, AfterDigest: rand.Uint64() | 1, Digest: rand.Uint64() | 1} //nolint:gosec // it need only be new
	probe, err := run.Write(ctx, &b, run.Contents{Header: run.Header{Extent: extent}, Spans: run.Merge(), Ended: func(func(wire.Range, error) bool) {}})
	if err == nil {
		err = at.PutClaimed(ctx, ar.ObjectName(probe), io.NewSectionReader(bytes.NewReader(b.Bytes()), 0, int64(b.Len())))
	}
	if err != nil {
		return err
	}
	defer func() { _ = ar.deleteObject(ctx, ar.ObjectName(probe), nil) }() // or else the collector does
	return ar.askMajorityToFind(ctx, probe)
}
