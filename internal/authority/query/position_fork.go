package query

import (
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/pb"
)

// A recovery and a restore both keep the log through a fork. A position at or before that stays valid, and the refusal of a later one
// gives the position that has had the same events of that part. See journal/positions-through-a-restore.md.

// hasPassed reports whether the feed has come past a log index, and does not only aim past it.
func (p *position) hasPassed(fork uint64) bool {
	return p.Set > 0 && p.To.Index > fork || max(p.At.After, p.At.Through) > fork
}

// cutAt leaves the position that has had the same events through a fork, and none after it. The log had no more than so many sets then.
func (p *position) cutAt(fork uint64, sets int) {
	if p.Began = min(p.Began, fork); p.To.Index > fork {
		p.To = mark{fork, p.From.Milli}
	}
	if p.To.Index != 0 && (p.From.Index >= fork || int(p.Set) >= sets) { // every set has ended the round
		p.From, p.To, p.Set, p.At = mark{}, mark{}, 0, place{After: p.To.Index, Milli: p.To.Milli}
	} else if p.At.After >= fork {
		p.At = place{After: fork, Milli: p.At.Milli}
	}
	p.At.Through = min(p.At.Through, fork)
}

// checkKept fails if the position comes after events that the cluster may have lost. It makes one of an earlier cluster this one's.
func (f *feedPage) checkKept(req *pb.FeedRequest) error {
	mark, log, own := f.at.mark(), f.log, clusterSum(f.cfg.Cluster)
	if f.at.Cluster != own {
		if log = log.WithEarlierClusters(); !f.at.isOfAny(log.Epochs[:len(log.Epochs)-len(f.log.Epochs)]) {
			return f.ofAnotherCluster()
		}
		f.at.Cluster = own
	}
	switch standing, fork := log.Judge(mark); {
	case standing == state.Forked && fork >= state.Origin && !f.wasOlder(mark) && (!log.Fits(mark) || !f.isSaved(req)):
		passed := f.at.hasPassed(fork)
		if f.at.cutAt(fork, len(f.sources)); passed {
			return f.pastFork(mark, fork)
		}
		return nil
	case int(f.at.Set) >= len(f.sources):
		return f.notReached()
	case standing == state.Kept && !f.wasOlder(mark), log.Fits(mark) && f.isSaved(req):
		return nil
	case standing == state.Ahead, standing == state.UnknownEpoch:
		return f.notReached()
	}
	return lostPosition(f.group != nil)
}

// isOfAny reports whether another cluster's position is of some epochs. One from before version 5 names only its cluster.
func (p *position) isOfAny(epochs epoch.Chain) bool {
	if p.Epoch != 0 {
		return epochs.Has(p.Epoch)
	}
	return slices.ContainsFunc(epochs, func(e *pb.Epoch) bool {
		return e.GetEarlierCluster() != "" && clusterSum(e.GetEarlierCluster()) == p.Cluster
	})
}

func clusterSum(id string) uint32 { return crc32.ChecksumIEEE([]byte(id)) }

// A share's holder from before a recovery may be refused before it hears that its lease has ended.
const groupGoesOn = "A holder from before that has lost its lease, and the group goes on by itself from the positions that it had saved. "

// A restore of an earlier backup lacks a part of what this cluster has kept, so its readers would skip that.
const ifOfAnotherRestore = "But if it comes from another restore of this cluster's backup, or of a later backup of the same history (never an earlier one)"

// ofAnotherCluster refuses a position of no known epoch.
func (f *feedPage) ofAnotherCluster() error {
	var way string
	if mark, fork := f.log.PastBackup(); mark != nil {
		f.at.Cluster = clusterSum(f.cfg.Cluster)
		f.at.cutAt(fork, len(f.sources))
		way = ". " + ifOfAnotherRestore + ", " + f.wayBack(mark)
	}
	return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "the feed's position comes from another cluster than %s, and from no history that this one was restored from: "+
		"check the address, or else start the feed again%s", f.cfg.Cluster, way)
}

// wayBack gives the steps for a position that had a mark, and has been cut since.
// Its times are of another history, and retention would take them for how far the reader has come in this one.
func (f *feedPage) wayBack(had *pb.LogMark) string {
	f.at.At.Milli, f.at.From.Milli, f.at.To.Milli, f.at.Pace = 0, 0, 0, pace{}
	f.markPosition()
	return fmt.Sprintf("undo any lost events, which a read of each stream with the mark %s names, and go on from the base64 position %s",
		epoch.FormatMark(had), base64.StdEncoding.EncodeToString(f.at.encode()))
}

// pastFork refuses such a position.
func (f *feedPage) pastFork(had *pb.LogMark, fork uint64) error {
	var ofGroup string
	if f.group != nil {
		ofGroup = groupGoesOn
	}
	return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "the feed's position comes from a part of the log that the cluster has lost, since a recovery or a restore went back to index %d, and would skip events. "+
		"%sIf you keep the position yourself, %s", fork, ofGroup, f.wayBack(had))
}

// lostPosition refuses a position of a lost history, of which no part is known to be this one's.
func lostPosition(ofGroup bool) error {
	advice := "Start the feed again, and undo what it has delivered so far, but not what has been trimmed since, which the cluster cannot give again: " +
		"keep each stream's events below its first number, and check the last of them against their source"
	if ofGroup {
		advice = groupGoesOn + "A consumer that keeps its own positions must clear those and its tables, and so loses what has been trimmed"
	}
	return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "the feed's position comes from a part of the log that the cluster has lost, as in a recovery, and would skip events. %s", advice)
}
