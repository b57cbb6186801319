package consensus

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/wire"
)

const missedBody = 128 << 10

// behind returns a follower that has been told of so many messages which it missed. Each has two large
// entries with a small one between them. Server 3 has the leader's log too.
func behind(t *testing.T, messages uint64) *spreadPair {
	p := newSpreadPair(t)
	p.commit, p.logs[3] = 3*messages, map[uint64][]byte{}
	large := func(number uint64) []byte {
		return le.AppendUint64(append(wire.BeginEntry(nil, wire.KindAppends, number), make([]byte, missedBody)...), number)
	}
	for index := uint64(0); index < p.commit; index += 3 {
		p.append(index, large(index), wire.TickEntry(0), large(index+2))
	}
	maps.Copy(p.logs[3], p.logs[1])
	return p
}

func (p *spreadPair) checkCaughtUp() {
	p.t.Helper()
	var index uint64
	for _, m := range p.whole {
		for _, e := range m.Entries {
			if index++; e.GetIndex() != index || e.GetType() != raftpb.EntryNormal || !bytes.Equal(e.Data, p.logs[1][index]) {
				p.t.Fatalf("entry %d differs", index)
			}
		}
	}
	if index != p.commit || p.follower.held.Load() != 0 {
		p.t.Fatalf("%d of %d entries came out", index, p.commit)
	}
}

func TestServersSendWhatWasMissedAsFastAsEachCan(t *testing.T) {
	const messages = 200
	p := behind(t, messages)
	answered := map[uint64]int{}
	for range messages {
		for _, server := range []uint64{1, 3, 3, 3} {
			if owed := len(p.wants[server]) * 2 * missedBody; owed > mostOwed {
				t.Fatalf("server %d owes %d bytes", server, owed)
			}
			if p.answer(server) {
				answered[server]++
			}
		}
	}
	p.checkCaughtUp()
	if answered[1]+answered[3] != messages || answered[3] < 2*answered[1] || p.crossed > messages*2*missedBody*101/100 {
		t.Errorf("the answers of each server: %v, with %d bytes in all", answered, p.crossed)
	}
}

func TestAFollowerThatMissedLittleAsksOnlyTheLeader(t *testing.T) {
	p := behind(t, leaderOwesFirst/missedBody/2)
	p.answerAll(1)
	p.checkCaughtUp()
}

func TestTheLeaderSendsWhatAnotherServerFailsTo(t *testing.T) {
	for name, fail := range map[string]func(p *spreadPair){
		"is silent":  func(p *spreadPair) { p.stir(silentAfter + 1) },
		"has no log": func(p *spreadPair) { clear(p.logs[3]); p.answer(3) },
		"has another log": func(p *spreadPair) {
			for index, data := range p.logs[3] {
				p.logs[3][index] = append(slices.Clone(data[:len(data)-1]), 'x')
			}
			p.answer(3)
		},
		"has tiny entries": func(p *spreadPair) {
			for index := range p.logs[3] {
				p.logs[3][index] = []byte{1}
			}
			p.answer(3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := behind(t, 60)
			if len(p.wants[3]) == 0 {
				t.Fatal("server 3 was not asked")
			}
			fail(p)
			p.answerAll(1)
			p.checkCaughtUp()
			p.answerAll(3) // too late
			p.checkCaughtUp()
		})
	}
}

func TestBodiesThatComeTooLateAreNotAskedForAgain(t *testing.T) {
	p := behind(t, 1)
	for range giveUpAfter {
		p.hold.stir(&p.follower)
	}
	p.answerAll(1)
	p.append(0, p.logs[1][1], p.logs[1][2], p.logs[1][3])
	p.checkCaughtUp()
}

func TestGatheringFromServersThatAnswerInAnyOrder(t *testing.T) {
	for seed := range uint64(20) {
		p, random := behind(t, 50), rand.New(rand.NewPCG(seed, 0))
		for range random.IntN(4) {
			delete(p.logs[3], 1+random.Uint64N(p.commit))
		}
		for range 1000 {
			if server := 1 + 2*random.Uint64N(2); len(p.wants[server]) > 0 {
				wants := p.wants[server]
				random.Shuffle(len(wants), func(i, j int) { wants[i], wants[j] = wants[j], wants[i] })
				p.answer(server)
			}
			for range random.IntN(silentAfter / 2) {
				p.hold.stir(&p.follower)
			}
			p.release()
		}
		p.checkCaughtUp()
	}
}

// The log is many times what may be owed or unsynced, and its first part is from an earlier leader.
func TestNodeGathersWhatItMissed(t *testing.T) {
	c := newCluster(t, 5, Limits{TailBytes: 1 << 20})
	c.settle()
	away := c.leader().host
	away.kill()
	for range 2 {
		for range 2 * maxUnsynced / missedBody {
			c.until("an entry commits", func() bool { return c.leader().submit(missedBody) > 0 })
		}
		c.leader().host.kill()
		for _, h := range c.hosts {
			if h != away && h.app.Load() == nil {
				h.start()
			}
		}
	}
	away.start()
	c.settle()
	if fetches := away.app.Load().fetches.Load(); fetches > 0 {
		t.Errorf("it fetched %d snapshots", fetches)
	}
}

func TestAppendsWaitForALogThatIsFarBehindTheCommits(t *testing.T) {
	var c Core
	c.log.push(1, maxUnsynced, nil)
	if c.backlogged() {
		t.Error("they wait, though the commit may depend on them")
	}
	if c.state.Commit = 1; !c.backlogged() {
		t.Error("they do not wait")
	}
	if c.writer.synced = 1; c.backlogged() {
		t.Error("they wait for a log that is synced")
	}
}

func TestALostRequestIsRepeatedWhileLaterOnesAreAnswered(t *testing.T) {
	p := newSpreadPair(t)
	p.commit = 1 << 20
	_, first := bundle(1, 0, 'a')
	p.append(0, first)
	clear(p.wants)
	for i := range uint64(giveUpAfter) {
		_, later := bundle(1, 1+i, 'b')
		p.append(1+i, later)
		p.stir(1)
	}
	if n := len(p.whole); n != 1+giveUpAfter {
		t.Errorf("%d messages came out, and %d are still held", n, len(p.hold.messages))
	}
}

func TestALostCopyIsAskedForWhileLaterBodiesArrive(t *testing.T) {
	p := newSpreadPair(t)
	_, first := bundle(1, 0, 'a')
	p.leader.propose(first, []uint64{2})
	p.append(0, first)
	p.commit = 1 << 20
	for i := range uint64(askAfter) {
		_, later := bundle(2, 1+i, 'b')
		p.append(1+i, later)
		p.stir(1)
	}
	if n := len(p.whole); n != 1+askAfter {
		t.Errorf("%d messages came out, and %d are still held", n, len(p.hold.messages))
	}
}
