package turns

import "time"

// Class is a kind of work. The classes share the slots whatever the number of their flows, so readers of
// history cannot hold back those that keep up. See journal/live-readers-first.md.
type Class uint8

const (
	// Queries are all that is in no other class.
	Queries Class = iota
	// Live is the pages of feeds that keep up.
	Live
	// History is the pages of other feeds, and of long reads.
	History
	// LateGroups is the History of consumer groups. One that has fallen behind must outrun its writers to get back, whoever else reads.
	LateGroups
)

// A class's time counts so many times over. History thus gets a quarter of the slots beside another class that could use them all.
var costs = [...]time.Duration{Queries: 1, Live: 1, History: 3, LateGroups: 3}

// liveLag is longer than a share takes to move from a dead consumer, so that an ordinary fault leaves a group among the live readers.
const liveLag = 15 * time.Second

// OfFeed returns the class of a feed that is so far behind.
func OfFeed(lag time.Duration) Class {
	if lag < liveLag {
		return Live
	}
	return History
}

type class struct {
	cost, used time.Duration
	now        time.Duration // the use of its flow that was served last
	waiting    flowHeap
}
