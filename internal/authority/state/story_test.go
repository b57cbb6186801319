package state

import (
	"cmp"
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

var update = flag.Bool("update", false, "rewrite the indented lines of testdata/stories")

// TestStories runs the scripts in testdata/stories. A line is a step, and the indented lines under it
// are what it must print. Each step also runs on a machine loaded from a snapshot taken just before.
func TestStories(t *testing.T) {
	files, _ := filepath.Glob("testdata/stories/*.txt")
	if len(files) == 0 {
		t.Fatal("no stories")
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			want, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			got := tell(t, string(want)).text.String()
			if *update {
				err = os.WriteFile(file, []byte(got), 0o644)
			} else if got != string(want) {
				t.Errorf("the story went otherwise (-update rewrites it):\n%s", got)
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

type actor struct {
	name                         string
	id                           *pb.Session
	key                          uint64
	have, counter, number, heard uint64
	ended                        bool
}

type story struct {
	*rig
	text   strings.Builder
	actors []*actor
	sent   map[string]*pb.Request // by label, for sending again

	words   []string
	options map[string]string
}

func tell(tb testing.TB, script string) *story {
	s := &story{rig: newRig(tb), sent: map[string]*pb.Request{}}
	s.applied = s.report
	for line := range strings.Lines(script) {
		if strings.HasPrefix(line, "  ") {
			continue
		}
		s.text.WriteString(line)
		s.words, s.options = nil, map[string]string{}
		for _, word := range strings.Fields(line) {
			if k, v, ok := strings.Cut(word, "="); ok {
				s.options[k] = v
			} else {
				s.words = append(s.words, word)
			}
		}
		if len(s.words) > 0 && s.words[0] != "#" {
			s.twin = reload(tb, snapshotOf(s.m))
			s.step(s.words[0], append(s.words[1:], "")[0])
			if s.options["deal"] != "no" {
				s.deal()
			}
			checkBlocks(tb, s.m)
		}
	}
	return s
}

func (s *story) say(format string, args ...any) { fmt.Fprintf(&s.text, "  "+format+"\n", args...) }

func (s *story) number(option string) uint64 {
	n, _ := strconv.ParseUint(s.options[option], 10, 64)
	return n
}

func (s *story) actor(name string) *actor {
	for _, a := range s.actors {
		if a.name == name {
			return a
		}
	}
	s.actors = append(s.actors, &actor{name: name})
	return s.actors[len(s.actors)-1]
}

func (s *story) shardID(name string) wire.ShardID {
	id, ok := s.m.Lookup(name)
	if !ok {
		s.tb.Fatalf("no shard %q", name)
	}
	return id
}

// report prints what the last entry's notices lead to.
func (s *story) report() {
	for _, n := range s.out.Notices {
		a := s.actors[n.Secret-1]
		if n.Version == wire.SessionEnded {
			s.say("%v %s: ended", s.m.ServiceTime(), a.name)
			a.ended = true
			continue
		}
		for _, c := range s.m.page(s.m.bySecret[n.Secret], a.have, maxChangesPerPage).Changes {
			a.have = c.Version
			line := fmt.Sprintf("%v %s: v%d %s %s", s.m.ServiceTime(), a.name, c.Version, strings.ToLower(c.Kind.String()[len("KIND_"):]), c.Shard)
			switch c.Kind {
			case pb.Change_KIND_GRANTED:
				line += fmt.Sprintf(" token=%d next=%d cursor=%q", c.Token, c.Next, c.Cursor)
			case pb.Change_KIND_REFUSED:
				line += fmt.Sprintf("%s: %v: %s", c.Pool, c.Error.Code, c.Error.Message)
			}
			s.say("%s", line)
		}
	}
	for _, r := range s.out.Ended {
		s.say("token %d of %s stored [%d, %d)", r.Token, s.m.name(r.Shard), r.First, r.End)
		if r.Saves > 0 {
			s.say("and %d saves", r.Saves)
		}
	}
}

func (s *story) step(verb, name string) {
	switch verb {
	case "pass":
		d, _ := time.ParseDuration(name)
		s.pass(d)
	case "append":
		s.apply(bundleEntry(wire.Append{Secret: s.boundSecret(s.actor(name)), Shard: s.shardID(s.words[2]), Token: wire.Token(s.number("token")),
			Seq: wire.Seq(s.number("seq")), Count: uint32(max(s.number("count"), 1)), Cursor: []byte(s.options["cursor"])}))
		s.say("%v", s.out.Statuses[0])
	case "save":
		s.save(s.actor(name), s.shardID(s.words[2]))
	case "settle":
		ended, end, older := s.m.Settle(s.shardID(name), wire.Token(s.number("token")))
		s.say("ended=%v end=%d older=%v", ended, end, older)
		if saves := s.m.Saves(s.shardID(name), wire.Token(s.number("token"))); saves > 0 {
			s.say("saves=%d", saves)
		}
	case "retention":
		rule := s.m.Retention(s.shardID(name))
		s.say("rule=%q age=%d", rule.GetName(), rule.GetMaxAgeMs())
	case "version":
		version, _ := strconv.Atoi(name)
		s.version = uint8(version)
	case "restore":
		s.twin = nil
		if err := s.m.Restore().Begin(s.m.TokenCeiling()); err != nil {
			s.tb.Fatal(err)
		}
	case "again":
		s.show(s.do(s.sent[name])[0])
	case "open", "renew", "close", "acquire", "release", "withdraw", "join", "leave":
		a := s.actor(name)
		if verb == "open" {
			a.key = s.number("key")
		}
		if u := s.send(a.key, s.sessionBody(verb, a)).GetUpdate(); verb == "open" && u != nil {
			a.id, a.have, a.counter, a.number, a.heard, a.ended = u.Session, 0, 0, 0, 0, false
		}
	default:
		s.send(0, s.otherBody(verb, name))
	}
}

// save sends the save numbered n=, with an event for each shard in items=.
func (s *story) save(a *actor, id wire.ShardID) {
	var items []wire.Item
	for _, shard := range strings.FieldsFunc(s.options["items"], func(r rune) bool { return r == ',' }) {
		index, _ := strconv.Atoi(shard)
		items = append(items, wire.Item{Shard: index})
	}
	head := wire.Save{Number: s.number("n"), Next: wire.Seq(max(s.number("seq"), 1)), Sum: s.number("sum"), Cursor: []byte(s.options["cursor"])}.Head(nil, items)
	head.Secret, head.Shard, head.Token = s.boundSecret(a), id, wire.Token(s.number("token"))
	s.apply(bundleEntry(head))
	s.say("%v, and the cursor is %q", s.out.Statuses[0], s.m.Cursor(id))
	for _, p := range s.out.Parts {
		s.say("%s got [%d, %d)", s.m.name(p.Shard), p.Seq, p.Seq+wire.Seq(p.Count))
	}
}

// boundSecret is what a door puts in a bundle for the actor's append, sent with the key in key= if given.
func (s *story) boundSecret(a *actor) wire.Secret {
	var key *pb.Key
	if id := cmp.Or(s.number("key"), a.key); id != 0 {
		key = s.m.keys[id-1]
	}
	return wire.Secret(a.id.Secret).Bound(wire.BindingOf(key))
}

// pass lets time go by, in which the workers in alive= renew each 3 s.
func (s *story) pass(d time.Duration) {
	for elapsed := tickEvery; elapsed <= d; elapsed += tickEvery {
		s.apply(wire.TickEntry(tickEvery))
		if s.options["deal"] != "no" {
			s.deal()
		}
		for name := range strings.SplitSeq(s.options["alive"], ",") {
			if name != "" && s.m.ServiceTime()%(3*time.Second) == 0 && !s.actor(name).ended {
				r := request(s.sessionBody("renew", s.actor(name)))
				r.KeyId = s.actor(name).key
				if response := s.do(r)[0]; response.GetUpdate().GetHoldMs() == 0 {
					s.say("%v %s: not confirmed", s.m.ServiceTime(), name)
				}
			}
		}
	}
}

// send sends a request with the key in key=, if given, and keeps it under the label in as=. With lost=yes it only keeps it.
func (s *story) send(key uint64, body proto.Message) (response *pb.Response) {
	r := request(body)
	if r.KeyId = key; s.options["key"] != "" {
		r.KeyId = s.number("key")
	}
	r.Stamp, r.StampedByDoor = s.number("stamp"), s.options["door"] != ""
	s.sent[s.options["as"]] = r
	switch {
	case s.options["lost"] != "":
		return nil
	case wire.Lane(r) == 0 && r.GetMemberTurn() == nil:
		response = s.m.Query(r)
	default:
		response = s.do(r)[0]
	}
	s.show(response)
	return response
}

func (s *story) sessionBody(verb string, a *actor) proto.Message {
	switch verb {
	case "open":
		lease, _ := time.ParseDuration(s.options["lease"])
		secret := 1
		for s.actors[secret-1] != a {
			secret++
		}
		return &pb.OpenSessionRequest{Secret: uint64(secret), LeaseMs: uint32(lease.Milliseconds()), Worker: a.name}
	case "renew":
		if s.options["deaf"] != a.name {
			a.heard = a.number
		}
		a.number++
		return &pb.RenewRequest{Session: a.id, Number: a.number, Heard: a.heard, Have: a.have}
	case "close":
		return &pb.CloseSessionRequest{Session: a.id}
	}
	a.counter++
	switch verb {
	case "acquire":
		return &pb.AcquireRequest{Session: a.id, Counter: a.counter, Shards: s.words[2:], Wait: s.options["wait"] != ""}
	case "withdraw":
		return &pb.ReleaseRequest{Session: a.id, Counter: a.counter, Withdraw: s.words[2:]}
	case "release":
		r := &pb.ReleaseRequest{Session: a.id, Counter: a.counter}
		for _, name := range s.words[2:] {
			r.Leases = append(r.Leases, &pb.LeaseRef{ShardId: uint32(s.shardID(name)), Token: s.number("token")})
		}
		return r
	}
	return &pb.JoinPoolRequest{Session: a.id, Counter: a.counter, Pool: s.words[2], Leave: verb == "leave", Blocks: s.options["blocks"] != ""}
}

func (s *story) otherBody(verb, name string) proto.Message {
	hash := sha256.Sum256([]byte(name))
	switch verb {
	case "stamp":
		return &pb.StampRequest{}
	case "members":
		return &pb.MemberTurn{Over: name == "over"}
	case "revoke":
		return &pb.RevokeRequest{Shard: name, Token: s.number("token")}
	case "pool":
		return &pb.PoolSpec{Name: name, Shards: uint32(s.number("shards")), Partitions: uint32(s.number("partitions")), Block: uint32(s.number("block")), MaxPerWorker: uint32(s.number("cap")),
			Adopt: s.options["adopt"] != ""}
	case "trim":
		return &pb.TrimRequest{Shard: name, Before: s.number("before")}
	case "rule": // a last star marks a prefix, and is not part of it
		return &pb.RetentionRule{Name: strings.TrimSuffix(name, "*"), IsPrefix: strings.HasSuffix(name, "*"), MaxAgeMs: s.number("age")}
	case "create-key":
		return &pb.Key{Name: name, Role: pb.Role(pb.Role_value["ROLE_"+strings.ToUpper(s.options["role"])]), Prefix: s.options["prefix"], Hash: hash[:]}
	case "revoke-key":
		return &pb.RevokeKeyRequest{Id: s.number("id")}
	case "authenticate":
		return &pb.AuthenticateRequest{Hash: hash[:]}
	case "describe":
		return &pb.DescribeRequest{Shard: name}
	case "shards":
		return &pb.ListShardsRequest{Prefix: name}
	case "pools":
		return &pb.ListPoolsRequest{Name: name}
	case "rules":
		return &pb.ListRetentionRequest{}
	case "keys":
		return &pb.ListKeysRequest{}
	}
	s.tb.Fatalf("unknown step %q", verb)
	return nil
}

func (s *story) show(r *pb.Response) {
	if e := r.GetError(); e != nil {
		s.say("%v: %s", e.Code, e.Message)
	}
	if stamp := r.GetStamp(); stamp != nil {
		s.say("stamp %d", stamp.Stamp)
	}
	if u := r.GetUpdate(); u.GetHoldMs() > 0 {
		s.say("opened=%d version=%d hold=%dms", u.Session.Opened, u.Version, u.HoldMs)
	}
	for _, i := range append(r.GetShards().GetShards(), r.GetShard()) {
		if i != nil {
			s.say("%s held=%v worker=%q token=%d events=[%d, %d) cursor=%q waiters=%d", i.Shard, i.Held, i.Worker, i.Token, i.First, i.Next, i.Cursor, i.Waiters)
		}
	}
	for _, p := range r.GetPools().GetPools() {
		s.say("%s shards=%d workers=%d held=%d recalling=%d each=%d..%d grants=%d", p.Spec.Name, p.Spec.Shards, p.Workers, p.Held, p.Recalling, p.LeastPerWorker, p.MostPerWorker, p.Grants)
	}
	for _, k := range append(r.GetKeys().GetKeys(), r.GetKey()) {
		if k != nil {
			s.say("key %d %s %s prefix=%q hash=%q", k.Id, k.Name, roleName(k.Role), k.Prefix, k.Hash)
		}
	}
	for _, rule := range r.GetRetention().GetRules() {
		s.say("rule=%q prefix=%v age=%d", rule.Name, rule.IsPrefix, rule.MaxAgeMs)
	}
}
