package nodesim

import (
	"testing"
	"time"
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

// The image has every commit that the records know of.
func TestAnImageFromWhileTheRecordsHungNeedsAVouch(t *testing.T) {
	tellWith(t, noGateway, func(w *world, _ dice) {
		w.hangRecords(true)
		w.must(w.putPool("kept"), "making a pool")
		w.sleep(10 * time.Second)
		putBack := w.imageServers(true)
		w.must(w.putPool("lost"), "making a pool")
		w.locked(putBack)
		w.wantNoCommitFor(20 * time.Second)
		w.awaitStatus("it went on without its record")
		w.vouchForEach(w.cluster.serversNow()...)
		w.wantACommit()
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
