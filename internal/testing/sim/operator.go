package sim

import (
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

// operator makes the pool, revokes leases and replaces servers.
type operator struct {
	process
	door       door
	pool       *pb.PoolSpec
	poolExists bool
	replacing  bool
}

func (w *world) addOperator() {
	o := &operator{process: w.newProcess("operator")}
	o.door.process, w.admin = &o.process, o
	o.setUp(true)
}

// putPool creates or grows the pool, and tries until that is confirmed.
func (o *operator) putPool(spec *pb.PoolSpec) {
	o.pool = spec
	done := false
	var try func()
	try = func() {
		if !done && o.pool == spec {
			o.door.request(&pb.Request{Body: &pb.Request_PutPool{PutPool: spec}}, func(r *pb.Response) {
				done = r.GetError() == nil
				o.poolExists = o.poolExists || done
			})
			o.after(time.Second, try)
		}
	}
	try()
}

func (o *operator) revoke(shard string) {
	token := o.w.ledger.stream(shard).lastGrant().token
	o.door.request(&pb.Request{Body: &pb.Request_Revoke{Revoke: &pb.RevokeRequest{Shard: shard, Token: uint64(token)}}}, func(*pb.Response) {})
}

// insist asks whoever leads, again and again, until try is done.
func (o *operator) insist(try func(leader *server) bool, then func()) {
	if s := o.w.leader(); s != nil && o.w.now >= s.pausedUntil {
		done := try(s)
		if s.advance(); done {
			then()
			return
		}
	}
	o.after(50*time.Millisecond, func() { o.insist(try, then) })
}

// replace adds a new server, waits until it votes, and then removes a voter. The removed server
// keeps running, and must do no harm.
func (o *operator) replace() {
	w, leader := o.w, o.w.leader()
	if o.replacing || leader == nil {
		return
	}
	o.replacing = true
	members := leader.view.Members
	added, removed := w.addServer(members), pick(w, members...).GetId()
	added.setRate(w.clockRate())
	added.start()
	o.insist(func(s *server) bool {
		done, _ := s.core.AddMember(member(added.id))
		return done && added.isVoterIn(s.view.Members)
	}, func() {
		o.insist(func(s *server) bool {
			done, _ := s.core.RemoveMember(removed)
			return done
		}, func() {
			w.note("is replaced", w.servers[removed-1])
			o.replacing = false
		})
	})
}
