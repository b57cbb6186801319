package door

import (
	"bytes"
	"context"
	"net"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// handle takes a client's request.
func (d *Door) handle(from caller, key *pb.Key, req *pb.Request, reply upstream.Reply) {
	req.KeyBinding, req.Objection, req.SeeksSeen = 0, "", nil // they are the door's to set
	if refusal := d.refuseUnknown(req); refusal != nil {
		reply(refusal)
		return
	}
	if err := d.checkNotBarred(key); err != nil && !barsItsSender(key, req) {
		reply(wire.AppendMessage(nil, pb.Failure(err)))
		return
	}
	if key.GetRole() < pb.Role_ROLE_WRITE && wire.Lane(req) == wire.KindRenewals { // or it would count as a worker's load
		reply(wire.Failure(pb.Code_CODE_DENIED, "this needs the write role, and the key %q has the %s role", key.GetName(),
			strings.ToLower(strings.TrimPrefix(key.GetRole().String(), "ROLE_"))))
		return
	}
	reply = d.onceServersKnow(key, req, reply)
	if d.sign(req, key); req.GetStamp() == 0 && wire.IsStamped(req) {
		d.stampFor(from, req, reply)
		return
	}
	if isReading(req) {
		d.upstream.Queries.Read(from.conn, from.call, req, reply)
		return
	}
	if req.GetStatus() != nil {
		go func() { reply(wire.AppendMessage(nil, d.status(key, req))) }()
		return
	}
	d.route(from.conn, req, reply)
}

func (d *Door) route(from net.Conn, req *pb.Request, reply upstream.Reply) {
	switch wire.Lane(req) {
	case wire.KindRenewals:
		if req.GetRenew() != nil {
			d.upstream.Renewals.Add(from, req, reply)
		} else {
			d.upstream.Open(from, req, reply)
		}
		return
	case wire.KindCommands:
		d.command(from, req, reply)
		return
	}
	switch req.GetBody().(type) {
	case nil:
		reply(wire.Failure(pb.Code_CODE_UNSUPPORTED_VERSION, "this node does not know the request: it may be older than the client"))
	case *pb.Request_TrimMany, *pb.Request_Rebalance, *pb.Request_SplitGroup, *pb.Request_Archive, *pb.Request_ArchivePlaces, *pb.Request_SetSteps, *pb.Request_SetVersion, *pb.Request_LabelSurvey, *pb.Request_BeginEpoch, *pb.Request_Halt, *pb.Request_NodeZones, *pb.Request_ChangeSet, *pb.Request_Compare, *pb.Request_EndGrant, *pb.Request_Screen, *pb.Request_ConfirmEpoch, *pb.Request_MemberTurn, *pb.Request_Authenticate, *pb.Request_MemberStatus, *pb.Request_StatusOf, *pb.Request_CheckAdmin:
		reply(wire.Failure(pb.Code_CODE_DENIED, "only the cluster's own nodes send this request"))
	case *pb.Request_Claim:
		d.claim(req.GetClaim(), reply)
	default:
		d.upstream.Queries.Add(req, reply)
	}
}

type connInContext struct{}

// WithConn marks the calls made under ctx as those of one connection, which takes turns with the others.
func WithConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connInContext{}, conn)
}

// callerOf numbers a new call of the connection that ctx names.
func (d *Door) callerOf(ctx context.Context) caller {
	conn, _ := ctx.Value(connInContext{}).(net.Conn)
	return caller{conn: conn, call: d.lastCall.Add(1), done: ctx.Done()}
}

// Call handles a request as if a client with this key had sent it. An error in the response is returned as a *pb.Error.
func (d *Door) Call(ctx context.Context, key *pb.Key, req *pb.Request) (*pb.Response, error) {
	coded, err := d.CallCoded(ctx, key, req, bytes.Clone)
	if err != nil {
		return nil, err
	}
	return d.Decode(ctx, coded, nil)
}

// CallCoded is the first half of Call. It returns what keep makes of the coded response, which is valid only until keep
// returns. keep must not wait, and may be called after CallCoded has given up.
func (d *Door) CallCoded(ctx context.Context, key *pb.Key, req *pb.Request, keep func([]byte) []byte) ([]byte, error) {
	from, replied := d.callerOf(ctx), make(chan []byte, 1)
	d.handle(from, key, req, func(response []byte) { replied <- keep(response) })
	coded, err := receive(ctx, d, replied)
	if err != nil && isReading(req) {
		d.upstream.Queries.Withdraw(from.conn, from.call)
	}
	return coded, err
}

// Append sends one append as if a client with this key had, and waits for the answer. After an
// error of CODE_UNAVAILABLE it may still be stored.
func (d *Door) Append(ctx context.Context, key *pb.Key, b *Batch) (wire.Status, error) {
	if err := d.mayAppend(key); err != nil {
		return 0, err
	}
	if err := b.check(); err != nil {
		return 0, err
	}
	coded := make([]bundler.Tagged, 1)
	b.code(&coded[0], nil, wire.BindingOf(key))
	answer := make(chan wire.Status, 1)
	from := &bundler.Caller{Binding: wire.BindingOf(key), OnAcks: func(acks []wire.Ack) { answer <- acks[0].Status }}
	for pause := firstRepeatPause; ; pause *= 2 {
		set := d.bundler.SetOf(b.Shard)
		if refused := d.bundler.Offer(set, from, coded); refused != 0 {
			return refused, nil
		}
		status, err := receivePatiently(ctx, d, answer, func() bool { return d.bundler.Moving(set) })
		if b.Status = status; status == wire.Repeated {
			status, err = d.compare(ctx, key, b)
		}
		if status != wire.Busy && status != wire.SetStopped || pause > lastRepeatPause || clock.Sleep(ctx, d.cfg.Clock, pause) != nil {
			return status, err
		}
	}
}

// A bundle that the leader refused, or a repeat that cannot be compared now, gives Busy or SetStopped. The door then asks
// again, ever more slowly, since the caller might not wait at all.
const firstRepeatPause, lastRepeatPause = 200 * time.Millisecond, 2 * time.Second

func (d *Door) await(ctx context.Context, start func(upstream.Reply)) (*pb.Response, error) {
	replied := make(chan []byte, 1)
	start(func(response []byte) { replied <- bytes.Clone(response) })
	coded, err := receive(ctx, d, replied)
	if err != nil {
		return nil, err
	}
	return d.Decode(ctx, coded, nil)
}

// Decode is the second half of Call. Unless admit is nil, it decodes what that returns in the response's place.
func (d *Door) Decode(ctx context.Context, coded []byte, admit func([]byte) []byte) (*pb.Response, error) {
	resp, pageBytes := new(pb.Response), 0
	parse := func() error {
		if admit != nil {
			coded = admit(coded)
		}
		return wire.ParseMessage(coded, resp)
	}
	if isPage(coded) {
		pageBytes = len(coded)
	}
	if err := d.InReadersTurn(ctx, pageBytes, parse); err != nil && ctx.Err() != nil {
		return receive[*pb.Response](ctx, d, nil)
	} else if err != nil {
		return nil, err
	}
	if resp.GetError() != nil {
		return nil, resp.GetError()
	}
	return resp, nil
}

func receive[T any](ctx context.Context, d *Door, answer <-chan T) (none T, _ error) {
	select {
	case v := <-answer:
		return v, nil
	case <-ctx.Done():
		return none, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no answer came in time, and the request may still take effect: send it again unchanged")
	case <-d.ctx.Done():
		return none, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node is shutting down: send the request again unchanged, to another door")
	}
}

// isReading reports whether a request only reads, so that it may be dropped once its caller has gone.
func isReading(req *pb.Request) bool {
	switch req.GetBody().(type) {
	case *pb.Request_Read, *pb.Request_Feed, *pb.Request_ConfirmPage, *pb.Request_Describe, *pb.Request_Settle, *pb.Request_Changes,
		*pb.Request_FindInbox, *pb.Request_ListShards, *pb.Request_ListPools, *pb.Request_ListRetention, *pb.Request_ListKeys:
		return true
	}
	return false
}
