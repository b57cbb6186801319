package main

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/testing/lab/record"
)

// start says when the fleet got going. Each list is sorted.
type start struct {
	began, epoch record.Time
	// When each worker got its first shard, each shard its first holder, and each machine a shard for all of its workers.
	workers, shards, machines []record.Time
	// When each shard got the holder that it had at the warm-up.
	settled []record.Time
}

func readStart(dir string) (s start, err error) {
	processes, err := record.Statuses(dir)
	if err != nil {
		return s, err
	}
	if s.epoch, err = record.Epoch(dir); err != nil {
		return s, err
	}
	s.began = s.epoch
	first, last := map[uint32]record.Time{}, map[uint32]record.Time{}
	for _, p := range processes {
		if p.Machine == record.Readers {
			continue
		}
		s.began = min(s.began, record.At(p.Started))
		joined := map[uint32]record.Time{}
		err := record.Scan(p.Path, record.Visitor{Grant: func(at record.Time, g record.Grant) {
			if at < s.epoch {
				joined[g.Worker] = cmp.Or(joined[g.Worker], at)
				first[g.Shard], last[g.Shard] = min(cmp.Or(first[g.Shard], at), at), max(last[g.Shard], at)
			}
		}})
		if err != nil {
			return s, err
		}
		if times := slices.Collect(maps.Values(joined)); len(times) > 0 {
			s.workers, s.machines = append(s.workers, times...), append(s.machines, slices.Max(times))
		}
	}
	if len(s.workers) == 0 {
		return s, errors.New("no worker got a shard before the warm-up")
	}
	slices.Sort(s.workers)
	slices.Sort(s.machines)
	s.shards, s.settled = slices.Sorted(maps.Values(first)), slices.Sorted(maps.Values(last))
	return s, nil
}

// reached returns the time by which a share of a sorted list had passed.
func reached(times []record.Time, share float64) record.Time {
	return times[int(share*float64(len(times)-1))]
}
