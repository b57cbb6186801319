package query

import "github.com/driftproof/driftproof/internal/pb"

// checkSplit lets all shares split the streams in one way only. A feed keeps nothing in the cluster, so nothing could tell that
// two shares with different splits belong together, and leave some streams to neither.
func (f *feedPage) checkSplit(req *pb.FeedRequest) error {
	switch share := f.at.Share; {
	case share.Of <= 1:
	case share.InBlocks && len(req.GetPosition()) > 0:
		return pb.Errorf(pb.Code_CODE_INVALID, "the feed's position splits the streams as the first release did, and would skip streams beside any new share: "+
			"start new shares from now, and then catch up once from each old position with --block-split and no share, which gives every share's events")
	case req.GetBlockSplit():
		return pb.Errorf(pb.Code_CODE_INVALID, "every share splits the streams evenly, so that none are skipped: leave out --block-split (BlockSplit, block_split)")
	}
	return nil
}
