package query

import (
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/pb"
)

// checkSplit keeps a feed's shares from splitting the streams in different ways, which would leave some streams to none.
//
// The first release split them in blocks, and later ones do so only on request. A new share cannot be told from the first share of a
// new feed, so nothing could refuse it beside that release's. Those shares are therefore the ones that are refused.
func (f *feedPage) checkSplit(req *pb.FeedRequest) error {
	var fromFirstRelease bool
	f.server.Peek(func(m *state.Machine) { fromFirstRelease = m.IsOfFirstRelease(f.at.Began) })
	switch share := f.at.Share; {
	case share.Of <= 1:
	case share.InBlocks && fromFirstRelease:
		return pb.Errorf(pb.Code_CODE_INVALID, "the feed began under the first release, whose shares would skip streams beside any new one: "+
			"start new shares from now, and then catch up once from each old position with --block-split and no share, which gives every share's events")
	case share.InBlocks && !req.GetBlockSplit():
		return pb.Errorf(pb.Code_CODE_INVALID, "the feed's position splits the streams in blocks, so together with a share that splits them evenly "+
			"it would skip streams: give every share of this feed the option --block-split (BlockSplit, block_split)")
	case !share.InBlocks && req.GetBlockSplit():
		return pb.Errorf(pb.Code_CODE_INVALID, "the feed's position splits the streams evenly, so together with shares that are split in blocks "+
			"it would skip streams: start this share again with no position")
	}
	return nil
}
