package driftproof

import (
	"context"
	"fmt"

	"github.com/driftproof/driftproof/internal/pb"
)

// Inbox is the streams "<Name>/0" and on, which have no holder. Any key that may write there can publish to it with a Producer.
type Inbox struct {
	Name string
	// Partitions is how many streams it has, up to 4,096. It cannot change.
	Partitions int
	// Producers is how many it remembers, by default 65,536. It can only grow.
	Producers int
}

// InboxInfo describes an inbox.
type InboxInfo struct {
	Inbox
	// Remembered counts the producers that it remembers now, and Named those among them whose ids it has not issued.
	Remembered, Named int
}

// PutInbox creates an inbox, or lets one remember more producers. Calling it twice changes nothing.
// Pool and Pools describe inboxes too, and DeletePool deletes one that never stored an event.
func (a Admin) PutInbox(ctx context.Context, in Inbox) error {
	if err := checkNames(in.Name); err != nil {
		return err
	}
	if !fitsUint32(in.Partitions, in.Producers) {
		return invalid(fmt.Errorf("a setting of inbox %q is negative or too large", in.Name))
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{
		Name: in.Name, Shards: uint32(in.Partitions), Inbox: &pb.InboxSpec{Producers: uint32(in.Producers)}}}})
}

func inboxInfoOf(p *pb.PoolInfo) *InboxInfo {
	s := p.GetSpec()
	if s.GetInbox() == nil {
		return nil
	}
	return &InboxInfo{Inbox{s.GetName(), int(s.GetShards()), int(s.GetInbox().GetProducers())}, int(p.GetProducers()), int(p.GetNamedProducers())}
}
