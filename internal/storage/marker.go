package storage

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/storage/run"
)

// A marker shows a bucket to be the set's archive even if it has lost its runs. Any one upload may land in a wrong bucket, so a marker
// is two objects with one random name. The second is written only once the first has been listed in the right bucket, and so no other has both.
// An operator, who can see which bucket it is, makes a marker of one object. See journal/bugs/stray-marker-and-run-make-a-wrong-bucket-pass.md.

const firstHalf, secondHalf = ".1", ".2"

// markerName is the name of an operator's marker, and begins those of the set's own.
func (ar *archiver) markerName() string { return ar.objectPrefix() + "marker" }

func (ar *archiver) listsMarker(names []string) bool {
	own := ar.markerName()
	return slices.ContainsFunc(names, func(name string) bool {
		stem, isFirst := strings.CutSuffix(name, firstHalf)
		return name == own || isFirst && strings.HasPrefix(stem, own+".") && slices.Contains(names, stem+secondHalf)
	})
}

func (ar *archiver) errNoMarker() error {
	return fmt.Errorf("the archive lacks the set's marker: check that it is the right one. If it is, create an object named %q under the cluster's id in it", ar.markerName())
}

// mark leaves a marker in a bucket that has just been found to hold a run, and to have no marker.
func (ar *archiver) mark(ctx context.Context, held run.Info) error {
	if ar.marked.Load() || ar.set.node.archive.IsFolder() {
		return nil
	}
	ar.firstHeld.CompareAndSwap(nil, &held)
	stem, text := ar.markerName()+"."+rand.Text(), strings.NewReader("Driftproof keeps old runs here. Do not delete this object.\n")
	for _, name := range []string{stem + firstHalf, stem + secondHalf} {
		if err := ar.set.node.archive.PutOnce(ctx, name, io.NewSectionReader(text, 0, text.Size())); err != nil {
			return err
		} else if err := ar.checkListed(ctx, held, name); err != nil {
			return err
		}
	}
	return nil
}

// checkFirstPlace keeps a set that has committed no run to the bucket in which this process has read its first one back.
func (ar *archiver) checkFirstPlace(ctx context.Context) error {
	first := ar.firstHeld.Load()
	if first == nil || !errors.Is(ar.find(ctx, *first), fs.ErrNotExist) {
		return nil
	}
	names, err := ar.set.node.archive.List(ctx)
	if err == nil && !ar.listsMarker(names) {
		err = ar.errNoMarker()
	}
	return err
}
