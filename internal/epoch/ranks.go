package epoch

// RankAt returns a number for the epoch in which a log index was written. It is 1 before any recovery or restore, and then the
// token floor of the latest one. So unlike an id it only grows, also from a history that was lost to the one that replaced it.
func (c Chain) RankAt(index uint64) uint64 {
	rank := uint64(1)
	for _, e := range c {
		if e.GetFork() < index {
			rank = max(rank, e.GetTokenFloor())
		}
	}
	return rank
}
