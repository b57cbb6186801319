package consensus

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/wire"
)

// spreadPair is a leader and a follower, with the connection between them in the test's hands.
type spreadPair struct {
	t                *testing.T
	leader, follower Node
	restorer         restorer
	down, up         bytes.Buffer
	in               decoder
	whole            []Message
}

func newSpreadPair(t *testing.T) *spreadPair {
	p := &spreadPair{t: t}
	p.restorer, p.in = restorer{spread: &p.follower.spread, questions: &p.up}, newDecoder(&p.down)
	return p
}

func (p *spreadPair) send(m *Message) bool {
	p.leader.spread.abridge(m)
	p.down.Write(encoded(p.t, *m))
	return true
}

// deliver hands the follower one message, if there is any.
func (p *spreadPair) deliver() bool {
	if p.in.Buffered()+p.down.Len() == 0 {
		return false
	}
	m, err := p.in.decode()
	if err == nil {
		p.whole, err = p.restorer.add(p.whole, m)
	}
	if err != nil {
		p.t.Fatal(err)
	}
	return true
}

// bundle returns a door's entry, and that entry as the leader has stamped it.
func bundle(number uint64, fill byte) (sent, stamped []byte) {
	sent = append(wire.BeginEntry(nil, wire.KindAppends, number), bytes.Repeat([]byte{fill}, 1000)...)
	stamped = bytes.Clone(sent)
	wire.StampEntry(stamped, 7, 12345)
	return sent, stamped
}

func appendOf(index uint64, data ...[]byte) *Message {
	m := &Message{Kind: KindAppend, Index: index}
	for i, d := range data {
		m.Entries = append(m.Entries, newEntry(index+1+uint64(i), 1, raftpb.EntryNormal, d))
	}
	return m
}

func TestSpreadEntryCrossesAsItsDigest(t *testing.T) {
	p := newSpreadPair(t)
	sent, stamped := bundle(1, 'a')
	p.follower.KeepCopy(sent)
	p.leader.Spread(stamped)
	m := appendOf(0, stamped)
	inLog := m.Entries
	p.send(m)
	if p.down.Len() > 100 || len(inLog[0].Data) != len(stamped) {
		t.Errorf("%d bytes crossed, and the leader's log keeps %d", p.down.Len(), len(inLog[0].Data))
	}
	if p.deliver(); len(p.whole) != 1 || !bytes.Equal(p.whole[0].Entries[0].Data, stamped) || p.up.Len() > 0 {
		t.Errorf("the follower has %v, and asked %d bytes", p.whole, p.up.Len())
	}
}

// Copies come early, late, twice, with other bytes or never, and headers and bodies repeat.
func TestFollowerSeesExactlyTheLeadersMessages(t *testing.T) {
	for seed := range uint64(200) {
		p, random := newSpreadPair(t), rand.New(rand.NewPCG(seed, 0))
		var want [][][]byte
		var late [][]byte
		for index := range uint64(30) {
			var entries [][]byte
			for i := range random.Uint64N(4) {
				sent, stamped := bundle(4*index+i, byte(random.IntN(5)))
				switch random.IntN(6) {
				case 0:
					late = append(late, sent)
				case 1, 2:
					p.follower.KeepCopy(sent)
				case 3:
					sent[len(sent)-1]++
					p.follower.KeepCopy(sent)
				}
				if p.leader.Spread(stamped); random.IntN(6) == 0 {
					_, stamped = bundle(4*index+i, 'x')
				}
				entries = append(entries, stamped)
			}
			want = append(want, entries)
			p.send(appendOf(index, entries...))
			for random.IntN(2) == 0 && p.deliver() {
				if len(late) > 0 {
					p.follower.KeepCopy(late[0])
					late = late[1:]
				}
			}
			if random.IntN(3) == 0 {
				p.leader.spread.supply(&p.up, p.send)
			}
		}
		for p.up.Len() > 0 || p.deliver() {
			p.leader.spread.supply(&p.up, p.send)
		}
		if len(p.whole) != len(want) {
			t.Fatalf("seed %d: %d of %d messages came out", seed, len(p.whole), len(want))
		}
		for i, m := range p.whole {
			for j, data := range want[i] {
				if e := m.Entries[j]; m.Index != uint64(i) || e.GetType() != raftpb.EntryNormal || !bytes.Equal(e.Data, data) {
					t.Fatalf("seed %d: entry %d of message %d differs", seed, j, i)
				}
			}
		}
	}
}

func TestLeaderHangsUpOverAForgottenEntry(t *testing.T) {
	p := newSpreadPair(t)
	_, stamped := bundle(1, 'a')
	p.leader.Spread(stamped)
	p.send(appendOf(0, stamped))
	p.deliver()
	for i := range byte(3) {
		p.leader.spread.proposals.put(header{i}, stashed{data: make([]byte, stashBytes)})
	}
	p.up.Write(make([]byte, abridgedSize))
	if p.leader.spread.supply(&p.up, p.send); p.deliver() || p.up.Len() == 0 {
		t.Error("the leader went on after a question that it could not answer")
	}
	if p.send(appendOf(0, stamped)); p.down.Len() < len(stamped) {
		t.Error("the forgotten entry was abridged again")
	}
}
