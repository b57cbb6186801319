package consensus

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// A record is either kept, or the status says that it is not. Its folder is made only before the server starts: one that was
// made later might lie in a bare mount point, where the disk's return would hide it.

// The files that the App keeps in the record.
const (
	RememberedName = "recovery"
	BarredName     = "barred"
)

const (
	keepRetry        = 100 * time.Millisecond
	checkRecordEvery = time.Second
	// wholeRecord sorts first among the parts that fail, since it is the cause of the others.
	wholeRecord  = ""
	logProgress  = "the log's progress"
	recordRemedy = "bring the folder back, or restart the server to begin a new record, for which it needs the other servers or else a vouch"
)

// Keep calls save, in a goroutine of its own, whenever due rings. While that fails or hangs, the status says so, and
// names the part of the record by what. Call it before Stop.
func (n *Node) Keep(what string, due wake.Bell, save func() error) {
	report := func(failure error) { n.core.record.note(n.core, what, failure) }
	n.keepers.Go(func() { consume(n.ctx, due, func(struct{}) { n.persist(save, report) }) })
}

// persist tries until it has succeeded in good time, or the node stops.
func (n *Node) persist(save func() error, report func(error)) {
	for again := false; ; again = true {
		ended := false // it needs n.mu
		watch := n.config.Clock.AfterFunc(recordHungAfter, func() {
			n.run(func(clock.Instant) {
				if !ended {
					report(errRecordHung)
				}
			})
		})
		err := save()
		if !watch.Stop() {
			err = cmp.Or(err, errRecordHung)
		}
		if err != nil || again {
			n.run(func(clock.Instant) {
				ended = true
				report(err)
			})
		}
		if err == nil || clock.Sleep(n.ctx, n.config.Clock, keepRetry) != nil {
			return
		}
	}
}

// awaitAcked returns once the record knows of the log's last write.
func (n *Node) awaitAcked() error {
	a := &n.disk.acked
	n.ackedChanged.Ring()
	for tried := a.tried.Wait(); a.isBehind(); tried = a.tried.Wait() {
		select {
		case <-tried:
		case <-n.ctx.Done():
			return errStopped
		}
	}
	return nil
}

// keepRecord keeps the log's progress, and watches the folder.
func (n *Node) keepRecord() {
	a := &n.disk.acked
	if a.folder == nil {
		return
	}
	n.Keep(logProgress, n.ackedChanged, func() error {
		defer a.tried.Fire()
		return a.update()
	})
	files, checkDue := recordFiles{folder: a.folder}, wake.NewBell()
	n.Keep(wholeRecord, checkDue, files.check)
	checkDue.Ring()
	n.group.Go(func() {
		clock.Every(n.ctx, n.config.Clock, checkRecordEvery, func() {
			a.unchecked.Store(true)
			n.ackedChanged.Ring()
			checkDue.Ring()
		})
	})
}

// recordFiles notices that a file of the record has gone, which no write would show.
type recordFiles struct {
	folder disk.FS
	seen   []string
}

func (f *recordFiles) check() error {
	names, err := f.folder.List(".")
	if err != nil {
		return fmt.Errorf("%w: %s", err, recordRemedy)
	}
	for _, name := range []string{recordName, ackedName, RememberedName, BarredName} {
		switch there, seen := slices.Contains(names, name), slices.Contains(f.seen, name); {
		case there && !seen:
			f.seen = append(f.seen, name)
		case seen && !there:
			return fmt.Errorf("the file %q is gone: %s", name, recordRemedy)
		}
	}
	return nil
}

// closeRecord follows the log's last write. A disk that hangs does not keep the server from stopping.
func (n *Node) closeRecord() {
	ctx, closed := clock.WithTimeout(context.Background(), n.config.Clock, recordHungAfter)
	go func() {
		defer closed()
		n.keepers.Wait()
		n.disk.closeRecord()
	}()
	<-ctx.Done()
}
