package nodesim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

const lostWrites = "vouch for the disks that went back"

// swapRecords reboots the servers with empty records. back reboots them with their own, and both need world.mu.
func (w *world) swapRecords(d dice) (back func()) {
	var steps []func()
	for _, n := range w.cluster.servers() {
		n.kill(true)
		own := n.record
		n.record, steps = newDrive(d), append(steps, func() { n.kill(true); n.record = own })
	}
	return all(steps...)
}

func TestOldDataFoldersOnNewMachinesNeedAVouch(t *testing.T) {
	tellWith(t, noGateway, func(w *world, d dice) {
		putBack := w.imageServers(false)
		w.must(w.putPool("lost"), "making a pool")
		w.locked(func() { putBack(); w.swapRecords(d) })
		for range 2 { // a restart must not take the first start for proof
			w.wantNoCommitFor(10 * time.Second)
			w.awaitStatus("its witness and its record are both gone")
			w.locked(w.imageServers(true))
		}
		w.sleep(time.Second)
		w.awaitStatus(lostWrites)
		w.vouchForEach(w.cluster.serversNow()...)
		w.wantACommit()
	})
}

func TestServersNeedNoVouchOnceTheirRecordsAreBack(t *testing.T) {
	tellWith(t, noGateway, func(w *world, d dice) {
		var back func()
		w.locked(func() { back = w.swapRecords(d) })
		w.awaitStatus(lostWrites)
		w.locked(back)
		w.wantACommit()
	})
}

func TestOneServerOnANewMachineNeedsNoVouchAfterAPowerCut(t *testing.T) {
	tellWith(t, noGateway, func(w *world, d dice) {
		reboot := w.imageServers(true)
		w.locked(func() { reboot(); w.cluster.servers()[0].record = newDrive(d) })
		w.wantACommit()
	})
}

func (w *world) hangRecords(hung bool) {
	for _, n := range w.cluster.serversNow() {
		w.locked(func() { n.record.hung = hung })
	}
}

// Had a command been confirmed meanwhile, no disk would differ from one after a power cut at the time of the image.
func stopRecordsAfterAnImage(t *testing.T, fault func(*drive)) {
	tellWith(t, noGateway, func(w *world, _ dice) {
		for _, n := range w.cluster.serversNow() {
			w.locked(func() { fault(n.record) })
		}
		putBack := w.imageServers(true)
		w.wantNoCommitFor(30 * time.Second)
		w.awaitStatus("cannot write its record")
		w.locked(putBack)
		w.wantACommit()
	})
}

func TestRecordsThatHangForGoodJustAfterAnImageLoseNothing(t *testing.T) {
	stopRecordsAfterAnImage(t, func(d *drive) { d.hung = true })
}

func TestRecordsThatFailForGoodJustAfterAnImageLoseNothing(t *testing.T) {
	stopRecordsAfterAnImage(t, func(d *drive) { d.brokenUntil = time.Hour })
}

func TestTheOthersGoOnAtOnceWhileTheLeadersRecordHangs(t *testing.T) {
	tellWith(t, noGateway, func(w *world, _ dice) {
		n := w.leader()
		admin := w.cluster.connectTo(n).Admin()
		w.locked(func() { n.record.hung = true })
		for range 20 {
			began := w.observer.Now()
			w.must(admin.PutPool(context.Background(), driftproof.Pool{Name: "new", Shards: 1}), "making a pool")
			w.assert(w.observer.Now().Sub(began) < time.Second, "a command waited for one server's record")
			w.sleep(time.Second)
		}
	})
}

func TestServersGoOnAfterTheirRecordsWereDeletedAndThenNeedAVouch(t *testing.T) {
	tellWith(t, noGateway, func(w *world, _ dice) {
		w.sleep(2 * time.Second)
		putBack := w.imageServers(false)
		for _, n := range w.cluster.serversNow() {
			w.must(errors.Join(n.record.Remove("acknowledged"), n.record.SyncDir(".")), "deleting a file of the record")
		}
		w.awaitStatus("is gone")
		w.sleep(10 * time.Second)
		w.wantACommit()
		w.locked(putBack)
		w.awaitStatus(lostWrites)
	})
}

func TestAPowerCutNeedsNoVouchOnceTheRecordsHaveCaughtUp(t *testing.T) {
	tellWith(t, noGateway, func(w *world, _ dice) {
		w.hangRecords(true)
		w.awaitStatus("cannot write its record")
		w.sleep(10 * time.Second)
		w.hangRecords(false)
		w.leader()
		w.sleep(time.Second)
		w.locked(w.imageServers(true))
		w.wantACommit()
	})
}
