package web

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

// After a refusal the door tries again, ever more slowly, since the caller might not wait at all.
const firstPublishPause, lastPublishPause = 25 * time.Millisecond, 2 * time.Second

func (s service) Publish(ctx context.Context, req *pb.PublishRequest) (*pb.PublishResponse, error) {
	ctx, cancel := door.WithPatience(ctx, s.clock, callTimeout)
	defer cancel()
	resp, err := publisher{s.door, s.clock, s.inboxes}.publish(ctx, req)
	return resp, connectError(err)
}

// publisher is the part of the service that publishes.
type publisher struct {
	door interface {
		Call(context.Context, *pb.Key, *pb.Request) (*pb.Response, error)
		Publish(ctx context.Context, key *pb.Key, item []byte) (wire.Status, error)
		Version() uint8
	}
	clock   clock.Clock
	inboxes *inboxCache
}

func (s publisher) publish(ctx context.Context, req *pb.PublishRequest) (*pb.PublishResponse, error) {
	at, badMark := inbox.ParseMark(req.GetMark())
	name, from := req.GetInbox(), numbered{req.GetProducer(), at.MovedTo(req.GetNumber())}
	messages, err := wire.Messages(req.GetEvents(), req.GetSubjects())
	if err = cmp.Or(err, badMark); err != nil {
		return nil, err
	} else if len(messages) == 0 && from.Number == 0 {
		from, err = s.findProducer(ctx, name, from.id)
		return published{Mark: from.Mark}.response(from.id), err
	}
	switch err := wire.CheckMessages(nil, messages); {
	case err != nil:
		return nil, pb.Errorf(pb.Code_CODE_INVALID, "%v", err)
	case (from.id == "") != (from.Number == 0) || from.Number > inbox.MaxNumber:
		return nil, pb.Errorf(pb.Code_CODE_INVALID, "`producer` and `number` go together, and a producer numbers its events from 1, with no gaps")
	case req.GetReplay() && from.Number > max(at.Number, 1): // the inbox would take the call for a retry, and confirm the earlier ones unseen
		return nil, pb.Errorf(pb.Code_CODE_INVALID, "a call with `replay` that goes on from number %d needs the `mark` of the answer before it, "+
			"since the earlier events are compared by that", from.Number)
	case from.id == "":
		if err := s.checkUnnumbered(ctx, req); err != nil {
			return nil, err
		}
		return &pb.PublishResponse{}, s.publishAsDoor(ctx, name, messages)
	}
	after, err := s.publishAs(ctx, name, from, messages, req.GetReplay())
	return after.response(from.id), err
}

// checkUnnumbered refuses a publish with no producer unless its caller accepts repeats. An inbox that it cannot use is reported first.
func (s publisher) checkUnnumbered(ctx context.Context, req *pb.PublishRequest) error {
	if req.GetAtLeastOnce() {
		return nil
	} else if _, err := s.findInbox(ctx, req.GetInbox(), ""); err != nil {
		return err
	}
	return pb.Errorf(pb.Code_CODE_INVALID, "a publish needs a `producer` and a `number`, so that it is safe to send again: "+
		"a call with no events issues both. If it may be stored twice, set `at_least_once` instead")
}

// numbered is a producer's id, and where its sender stands.
type numbered struct {
	id string
	inbox.Mark
}

// findProducer returns a producer's next number. For an empty id it issues one.
func (s publisher) findProducer(ctx context.Context, name, id string) (numbered, error) {
	found, err := s.findInbox(ctx, name, id)
	return numbered{cmp.Or(id, inbox.IssueID(found.GetBirth(), rand.Uint64())), inbox.Begin(found, found.GetNext())}, err
}

func (s publisher) findInbox(ctx context.Context, name, producer string) (*pb.Inbox, error) {
	resp, err := s.door.Call(ctx, keyOf(ctx), &pb.Request{Body: &pb.Request_FindInbox{FindInbox: &pb.FindInboxRequest{Inbox: name, Producer: producer}}})
	if err == nil {
		s.inboxes.note(name, keyOf(ctx), resp.GetInbox())
	}
	return resp.GetInbox(), err
}

// publishAsDoor lends the call a producer, since the door itself sends a bundle again after a failover.
func (s publisher) publishAsDoor(ctx context.Context, name string, messages []wire.Message) error {
	from, err := s.lend(ctx, name)
	if err != nil {
		return err
	}
	// A refusal may be that of a later copy, so the call keeps its producer once anything has been sent.
	after, err := s.publishAs(ctx, name, from, messages, false)
	if err == nil {
		s.inboxes.putIdle(name, numbered{from.id, after.Mark})
	} else if isLostProducer(err) {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the inbox can no longer tell whether this publish was stored")
	}
	return err
}

// isLostProducer reports whether the inbox has forgotten one of the door's producers, or a recovery has lost it.
func isLostProducer(err error) bool {
	code := pb.CodeOf(err)
	return code == pb.Code_CODE_FORGOTTEN || code == pb.Code_CODE_CONFLICT || code == pb.Code_CODE_INVALID
}

// lend returns an idle producer, or else a new one.
func (s publisher) lend(ctx context.Context, name string) (numbered, error) {
	if idle, ok := s.inboxes.takeIdle(name); ok {
		if now, err := s.findProducer(ctx, name, idle.id); err == nil && now.Number == idle.Number {
			return now, nil
		} else if err != nil && !isLostProducer(err) {
			s.inboxes.putIdle(name, idle) // or a caller who may not publish would have the door push other producers out
			return now, err
		}
	}
	return s.findProducer(ctx, name, "")
}

// published is the outcome of a call: the mark after all its messages, how many of them the inbox had, and whether those are yet to be compared.
type published struct {
	inbox.Mark
	repeated   int
	uncompared bool
}

func (p published) response(id string) *pb.PublishResponse {
	return &pb.PublishResponse{Producer: id, Next: p.Number, Mark: p.String(), Repeated: uint32(p.repeated), Uncompared: &p.uncompared}
}

// skip passes those of the messages that the inbox has.
func skip(in *pb.Inbox, id inbox.Producer, from inbox.Mark, messages []wire.Message, replay bool) (published, error) {
	to, err := inbox.Skip(in, id, from, messages)
	if err != nil {
		return published{}, err
	}
	compared, err := inbox.Compared(in, from, to)
	p := published{to, int(to.Number - from.Number), !compared}
	switch {
	case compared || err != nil:
		return p, err
	case !replay:
		return p, pb.Errorf(pb.Code_CODE_CONFLICT, "the inbox has this producer's numbers below %d already, and compares their events only together: "+
			"go on from %[1]d, or send them all with `replay`, as the clients do from 0.7.0 on, or give new events a new id", in.GetNext())
	}
	return p, inbox.CheckStarts(in, to, messages[:p.repeated])
}

// publishAs stores those of the messages that the inbox lacks.
func (s publisher) publishAs(ctx context.Context, name string, from numbered, messages []wire.Message, replay bool) (published, error) {
	at, found := published{Mark: from.Mark}, s.inboxes.known(name, keyOf(ctx))
	id, err := inbox.ParseID(from.id)
	if err != nil {
		return at, err
	}
	knowsNoSum := from.Sum == 0
	if at.Epoch != 0 && at.Epoch != found.GetEpoch() || id.IsStopped(at.Epoch, found.GetEpoch()) {
		found = nil
	}
	for pause := time.Duration(0); ; pause = max(2*pause, firstPublishPause) {
		if found == nil {
			if found, err = s.findInbox(ctx, name, from.id); err == nil {
				from.Mark = from.In(found) // which the inbox no longer knows once the rest is stored
				at, err = skip(found, id, from.Mark, messages, replay)
			}
			if err != nil || at.repeated == len(messages) {
				return at, err
			}
		}
		at.Epoch = found.GetEpoch()
		coder := inbox.NewCoder(found, id)
		if (knowsNoSum || inbox.IsStart(found, from.Number)) && found.GetRunningSum() != 0 && s.door.Version() >= version.V8 {
			coder.After(from.Number, messages[:at.repeated])
		}
		coded, after := coder.Code(nil, 0, at.Mark, messages[at.repeated:])
		status, err := s.door.Publish(ctx, keyOf(ctx), coded)
		switch {
		case err != nil || status == wire.Stored:
			at.Mark = after
			return at, err
		case pause > lastPublishPause || clock.Sleep(ctx, s.clock, pause) != nil:
			return at, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the publish was pushed back (%v): send it again unchanged", status)
		case !status.IsPushBack(): // a repeat too, which apply compares only in part
			found = nil
		}
	}
}

// inboxCache spares most calls a look-up. Apply checks all that is used of it, so any of it may be out of date, or be dropped.
type inboxCache struct {
	mu    sync.Mutex
	found map[inboxOfKey]*pb.Inbox
	idle  map[string][]numbered // the door's own producers
	size  int
}

const maxInboxCache = 1 << 16

type inboxOfKey struct {
	name string
	key  uint64
}

// grow makes room for one more entry.
func (c *inboxCache) grow() {
	if c.size++; c.found == nil || c.size > maxInboxCache {
		c.found, c.idle, c.size = map[inboxOfKey]*pb.Inbox{}, map[string][]numbered{}, 1
	}
}

func (c *inboxCache) known(name string, key *pb.Key) *pb.Inbox {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.found[inboxOfKey{name, key.GetId()}]
}

func (c *inboxCache) note(name string, key *pb.Key, found *pb.Inbox) {
	c.mu.Lock()
	defer c.mu.Unlock()
	of := inboxOfKey{name, key.GetId()}
	if c.found[of] == nil {
		c.grow()
	}
	c.found[of] = found
}

func (c *inboxCache) takeIdle(name string) (_ numbered, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	idle := c.idle[name]
	if len(idle) == 0 {
		return numbered{}, false
	}
	c.idle[name], c.size = idle[:len(idle)-1], c.size-1
	return idle[len(idle)-1], true
}

func (c *inboxCache) putIdle(name string, p numbered) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.grow()
	c.idle[name] = append(c.idle[name], p)
}
