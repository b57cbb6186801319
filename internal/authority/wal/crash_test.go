package wal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// model is what a log should hold.
type model struct {
	state State
	terms []uint64 // by index, from 0
}

func (m model) last() uint64 { return uint64(len(m.terms) - 1) }

func (m model) matches(l *Log) bool {
	last, term := l.Last()
	return l.State().Extra == m.state.Extra && last == m.last() && term == m.terms[last]
}

func (m model) entries(first uint64) (list []Entry) {
	for i := first; i <= m.last(); i++ {
		list = append(list, entry(i, m.terms[i]))
	}
	return list
}

// step makes one random change, and returns the log as it is if the change takes effect.
func (m model) step(r *rand.Rand, l *Log, serial uint64) (model, error) {
	next := model{m.state, slices.Clone(m.terms)}
	next.state.Extra = fmt.Sprint(serial)
	snapshot := l.Snapshot().Index
	switch r.IntN(12) {
	case 0, 1, 2:
		return m, l.Maintain()
	case 3:
		index := snapshot + r.Uint64N(m.last()-snapshot+1)
		if index == 0 {
			return m, nil
		}
		err := saveSnapshot(l, index, m.terms[index])
		if err == nil {
			l.Compact(index)
		}
		return m, err
	case 4:
		next.terms = next.terms[:snapshot+1+r.Uint64N(m.last()-snapshot+1)]
		next.state.Term = serial
	}
	first := next.last() + 1
	for range 1 + r.IntN(6) {
		next.terms = append(next.terms, next.state.Term)
	}
	return next, l.Save(next.state, next.entries(first))
}

// Crashes at any step, over zeros and recycled bytes, lose nothing synced and never look like damage.
func TestCrashes(t *testing.T) {
	for seed := range uint64(600) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, mem := rand.New(rand.NewPCG(seed, 1)), newDisk(seed)
			synced, serial := model{terms: []uint64{0}}, uint64(0)
			var unsure []model
			var witness Mark
			for range 12 {
				mem.StopAfter(r.IntN(80))
				l, err := Open(mem, Options{tiny.MinSegment, tiny.MaxSegment, witness})
				if err == nil {
					i := slices.IndexFunc(append(unsure, synced), func(m model) bool { return m.matches(l) })
					if i < 0 || l.State().Lost || l.Mark().Writes < witness.Writes {
						t.Fatalf("recovered %+v, %+v, but %+v, %+v was synced", l.State(), l.Mark(), synced.state, witness)
					}
					synced, unsure = append(unsure, synced)[i], nil
					wantLog(t, l, synced.entries(l.First()))
				}
				for err == nil || errors.Is(err, syscall.ENOSPC) {
					if mem.SetFull(r.IntN(10) == 0); r.IntN(100) == 0 {
						mem.FailNextSync()
					}
					serial++
					var next model
					if next, err = synced.step(r, l, serial); err != nil {
						unsure = append(unsure, next)
					} else if next.state != synced.state {
						synced, unsure, witness = next, nil, l.Mark()
					}
				}
				if !errors.Is(err, disk.ErrStopped) && !errors.Is(err, syscall.EIO) {
					t.Fatal(err)
				}
				if mem.SetFull(false); r.IntN(3) == 0 {
					mem.Restart()
				} else {
					mem.Crash()
				}
			}
		})
	}
}

func TestACrashBetweenInstallAndReset(t *testing.T) {
	for _, index := range []uint64{20, 100} { // a conflicting entry, and one past the end
		for stop := range 12 {
			mem := newDisk(uint64(stop))
			l := open(t, mem, tiny)
			before := fill(t, l, 30)
			mem.StopAfter(stop)
			if saveSnapshot(l, index, 5) == nil && l.Reset(State{Term: 5, Commit: index}, index, 5) == nil {
				before = nil
			}
			mem.Crash()
			l = open(t, mem, tiny)
			if l.Snapshot().Index == 0 && before != nil {
				wantLog(t, l, before)
				continue
			}
			if last, term := l.Last(); l.First() != index+1 || last != index || term != 5 || l.State().Commit != index || l.State().Term != 5 {
				t.Fatalf("the log is %d to %d in term %d with %+v", l.First(), last, term, l.State())
			}
			check(t, l.Save(l.State(), entries(index+1, index+3, 5)))
			mem.Crash()
			wantLog(t, open(t, mem, tiny), entries(index+1, index+3, 5))
		}
	}
}
