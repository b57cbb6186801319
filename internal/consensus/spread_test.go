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

// spreadPair is a leader, server 1, and its follower, server 2, with time and the network in the test's hands.
type spreadPair struct {
	t                *testing.T
	leader, follower spread
	hold             hold
	sent             position
	whole            []Message
	crossed          int    // bytes to the follower
	commit           uint64 // the leader's
	// logs has what each server that the follower is connected to would answer with, and wants the
	// requests that it has yet to answer.
	logs  map[uint64]map[uint64][]byte
	wants map[uint64][]Message
}

func newSpreadPair(t *testing.T) *spreadPair {
	return &spreadPair{t: t, hold: hold{gather: gather{leader: 1}}, logs: map[uint64]map[uint64][]byte{1: {}}, wants: map[uint64][]Message{}}
}

func (p *spreadPair) cross(m *Message) Message {
	b := encoded(p.t, *m)
	got, err := newDecoder(bytes.NewReader(b)).decode()
	if err != nil {
		p.t.Fatal(err)
	}
	p.crossed += len(b)
	return got
}

// append returns the entries as they are in the leader's log.
func (p *spreadPair) append(index uint64, data ...[]byte) []*raftpb.Entry {
	m := &Message{Kind: KindAppend, To: 2, Index: index, Commit: p.commit}
	for i, d := range data {
		m.Entries = append(m.Entries, newEntry(index+1+uint64(i), 1, raftpb.EntryNormal, d))
		p.logs[1][index+1+uint64(i)] = d
	}
	logged := m.Entries
	p.leader.abridge(m, &p.sent)
	p.hold.add(&p.follower, new(p.cross(m)))
	p.release()
	return logged
}

func (p *spreadPair) release() {
	p.hold.release(&p.follower, func(m *Message) bool {
		p.whole = append(p.whole, *m)
		return true
	})
	p.hold.ask(slices.Sorted(maps.Keys(p.logs)), func(m Message) { p.wants[m.To] = append(p.wants[m.To], m) })
}

// answer has a server answer its oldest request, and reports whether there was one.
func (p *spreadPair) answer(server uint64) bool {
	if len(p.wants[server]) == 0 {
		return false
	}
	want := p.wants[server][0]
	p.wants[server] = p.wants[server][1:]
	m := &Message{Kind: KindSupply, Index: want.Index}
	for i := want.Index + 1; i <= want.Hint && p.logs[server][i] != nil; i++ {
		m.Entries = append(m.Entries, newEntry(i, 1, raftpb.EntryNormal, p.logs[server][i]))
	}
	a := arrive(p.cross(m))
	a.From = server
	p.hold.take(&p.follower, &a)
	p.follower.keepUnused(&a)
	p.release()
	return true
}

func (p *spreadPair) answerAll(server uint64) {
	for more := true; more; {
		more = p.answer(server)
	}
}

// stir lets time pass, in which the leader answers.
func (p *spreadPair) stir(times int) {
	for range times {
		p.hold.stir(&p.follower)
		p.release()
		p.answerAll(1)
	}
}

const testBody = 2000

// bundle returns a door's entry, and that entry as the leader has stamped it.
func bundle(door uint32, number uint64, fill byte) (sent, stamped []byte) {
	sent = append(wire.BeginEntry(nil, wire.KindAppends, number), bytes.Repeat([]byte{fill}, testBody)...)
	stamped = bytes.Clone(sent)
	wire.StampEntry(stamped, door, 12345)
	return sent, stamped
}

func TestSpreadEntryCrossesAsItsDigest(t *testing.T) {
	p := newSpreadPair(t)
	sent, stamped := bundle(1, 1, 'a')
	p.leader.propose(stamped, []uint64{2, 3})
	logged := p.append(0, stamped)
	if p.stir(askAfter - 1); len(p.whole) > 0 {
		t.Fatal("a message came out before its copy was there")
	}
	p.follower.keep(sent)
	if p.release(); len(p.whole) != 1 || !bytes.Equal(p.whole[0].Entries[0].Data, stamped) {
		t.Errorf("the follower has %v", p.whole)
	}
	if p.crossed > testBody/10 || len(logged[0].Data) != len(stamped) {
		t.Errorf("%d bytes crossed, and the leader's log keeps %d", p.crossed, len(logged[0].Data))
	}

	_, stamped = bundle(1, 2, 'b')
	p.leader.propose(stamped, []uint64{3})
	if p.append(1, stamped); len(p.whole) != 2 {
		t.Error("an entry was abridged for a server that the door had left out")
	}
}

func TestALeaderKeepsAProposalUntilEveryMemberHasIt(t *testing.T) {
	p := newSpreadPair(t)
	var keys []header
	for index := range uint64(3) {
		_, stamped := bundle(1, index, 'a')
		p.leader.propose(stamped, []uint64{2})
		p.append(index, stamped)
		keys = append(keys, header(stamped))
	}
	p.leader.tick(2)
	for i, key := range keys {
		if _, kept := p.leader.proposals.get(key); kept != (i == 2) {
			t.Errorf("every member has entry 2, and entry %d is kept: %v", i+1, kept)
		}
	}
	for range 2 * stashTicks {
		p.leader.tick(2)
	}
	if len(p.leader.logged) > 0 {
		t.Errorf("with a member down, the leader still lists %v", p.leader.logged)
	}
}

func TestCopiesLastWhileAFollowerCatchesUp(t *testing.T) {
	const missed = 3 * stashTicks
	for _, behind := range []bool{true, false} {
		p := newSpreadPair(t)
		sent, stamped := bundle(1, missed, 'a')
		p.follower.keep(sent) // which this leader never learns
		for index := range uint64(missed) {
			if p.commit = index; behind {
				p.commit = missed + 1
			}
			_, old := bundle(2, index, 'b')
			p.append(index, old)
			p.answerAll(1)
			p.leader.tick(0)
			p.follower.tick(0)
		}
		p.crossed, p.commit = 0, missed+1
		p.append(missed, stamped)
		p.answerAll(1)
		if len(p.whole) != missed+1 || !bytes.Equal(p.whole[missed].Entries[0].Data, stamped) || (p.crossed < testBody) != behind {
			t.Errorf("behind %v: %d messages came out, and the last took %d bytes", behind, len(p.whole), p.crossed)
		}
	}
}

func TestALeaderKeepsOneCopyOfASpreadEntry(t *testing.T) {
	p := newSpreadPair(t)
	_, stamped := bundle(1, 1, 'a')
	p.leader.propose(stamped, []uint64{2})
	logged := p.append(0, bytes.Clone(stamped))
	if kept, _ := p.leader.proposals.get(header(stamped)); &kept.data[0] != &logged[0].Data[0] {
		t.Error("the proposal does not share its bytes with the log")
	}
}

func TestAnEntryGoesWholeIfItsCopyMayHaveBeenPushedOut(t *testing.T) {
	p := newSpreadPair(t)
	_, stamped := bundle(1, 1, 'a')
	p.leader.propose(stamped, []uint64{2})
	p.leader.proposals.put(header{}, proposal{}, stashBytes)
	if p.append(0, stamped); len(p.whole) != 1 {
		t.Error("the follower waits for a copy that it need not have kept")
	}
}

// Copies come early, late, with other bytes or never, and headers and bodies repeat.
func TestSpreadLeavesMessagesAsTheyWere(t *testing.T) {
	for seed := range uint64(200) {
		p, random := newSpreadPair(t), rand.New(rand.NewPCG(seed, 0))
		var want [][]*raftpb.Entry
		var late [][]byte
		for index := range uint64(30) {
			var entries [][]byte
			for i := range random.Uint64N(4) {
				door := random.Uint32N(3)
				sent, stamped := bundle(door, 4*index+i, byte(random.IntN(5)))
				switch random.IntN(6) {
				case 0:
					late = append(late, sent)
				case 1, 2:
					p.follower.keep(sent)
				case 3:
					sent[len(sent)-1]++
					p.follower.keep(sent)
				}
				if p.leader.propose(stamped, []uint64{2}); random.IntN(6) == 0 {
					_, stamped = bundle(door, 4*index+i, 'x')
				}
				entries = append(entries, stamped)
			}
			p.commit = 4 * (index + random.Uint64N(2))
			want = append(want, p.append(4*index, entries...))
			if p.stir(random.IntN(askAfter)); len(late) > 0 && random.IntN(2) == 0 {
				p.follower.keep(late[0])
				p.release()
				late = late[1:]
			}
		}
		if p.stir(100 * askAfter); len(p.whole) != len(want) || p.follower.held.Load() != 0 {
			t.Fatalf("seed %d: %d of %d messages came out", seed, len(p.whole), len(want))
		}
		for i, m := range p.whole {
			for j, logged := range want[i] {
				if e := m.Entries[j]; m.Index != uint64(4*i) || e.GetType() != raftpb.EntryNormal || !bytes.Equal(e.Data, logged.Data) {
					t.Fatalf("seed %d: entry %d of message %d differs", seed, j, i)
				}
			}
		}
	}
}

func TestSpreadEntryThatDoesNotComeIsSentAgainWhole(t *testing.T) {
	for _, answers := range []bool{true, false} {
		p := newSpreadPair(t)
		_, stamped := bundle(1, 1, 'a')
		p.leader.propose(stamped, []uint64{2})
		p.append(0, stamped)
		if clear(p.logs[1]); answers {
			p.stir(askAfter)
		} else {
			for range giveUpAfter {
				p.hold.stir(&p.follower)
			}
		}
		if p.append(0, stamped); len(p.whole) != 1 || !bytes.Equal(p.whole[0].Entries[0].Data, stamped) || p.follower.held.Load() != 0 {
			t.Errorf("the follower has %v, and holds %d messages", p.whole, len(p.hold.messages))
		}
	}
}
