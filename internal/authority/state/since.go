package state

import "github.com/driftproof/driftproof/internal/version"

// An applyRule is a change to what apply does. Its value is the first version of the cluster that has it.
//
// A log is replayed by the rules under which it was written, since they decided its replies, verdicts and digests.
// So the code for the time before a rule must stay for as long as a log of that time can be opened.
type applyRule uint8

const (
	// Of pools.
	pacedDeals       applyRule = 2 // recalls have a pace, and a member takes a portion of many free shards at once
	probation        applyRule = 2 // members that are new or failing get few shards
	pausedPools      applyRule = 2 // a paused pool's shards can be acquired by name
	slowFailures     applyRule = 3 // only storing something forgives a shard's failures, where time alone did
	cursorAges       applyRule = 3 // the age of each block's cursor is kept
	adoptedCursors   applyRule = 3 // a pool that adopts streams as blocks stays paused until each block has a cursor
	wholeAdoptedRuns applyRule = 3 // the tokens of a block that was added to an adopted pool are recorded in one piece
	grantsByName     applyRule = 3 // a grant says that it was asked for by name, even if a pool has adopted the shard since

	movedFailures   applyRule = version.V5 // a shard that keeps failing is tried at other members
	spreadDeals     applyRule = version.V5 // a member is dealt blocks that lie apart
	turnovers       applyRule = version.V5 // a block that has moved lately goes to a member that has joined lately
	promptRetries   applyRule = version.V6 // a seek, or a skip of trims, ends the delay of a shard that has been failing
	toldRetirements applyRule = version.V6 // the members of a pool are told when it is retired
	shortTurnovers  applyRule = version.V6 // a turnover lasts no longer than a deploy, where departures kept it going for an hour
	keptTrials      applyRule = version.V6 // rebalancing leaves a block alone that has just been moved away from where it failed
	keptResizes     applyRule = version.V6 // a group keeps its cursors from before its last resizes, however many shares it had
	timelyDeals     applyRule = version.V7 // the bound on the wait for a first deal includes the time that the deal takes
	notedMoves      applyRule = version.V7 // a group remembers that a seek has moved it
	doubtedMoves    applyRule = version.V8 // and an older group counts as moved if it may have been
	ownSplits       applyRule = version.V6 // a new group is split by a pool that it reads, where any pool counted
	undoneAdoptions applyRule = version.V6 // events from before an adoption do not keep the pool from being deleted
	countedNames    applyRule = version.V6 // the limit on names counts their bytes, where it counted the memory that they took

	// Of sessions and leases.
	reopenedLeases   applyRule = version.V6 // a lease that is given to `reopen` counts toward the longest
	earlierTokenBits applyRule = 2          // a shard remembers which of its latest tokens stored events
	severalPlaces    applyRule = version.V4 // a session may stand in one queue more than once
	boundedRefusals  applyRule = version.V4 // the refusals that a session or a key has not applied are limited
	boundedSurplus   applyRule = version.V6 // so are the other changes that the sessions of a key have not applied
	extendedRecalls  applyRule = version.V4 // a holder that is still flushing gets longer to answer a recall
	epochs           applyRule = version.V5 // a vouch begins an epoch, where the terms and tokens leapt and sessions went on
	graceForReturns  applyRule = version.V7 // a grace period outlasts the silence only if a worker has returned
	markedReads      applyRule = version.V6 // after a recovery or a restore, a read that resumes past the fork needs a mark
	markedTrims      applyRule = version.V6 // so does a trim of a stream that has grown since
	notedForks       applyRule = version.V8 // a recovery notes where each stream ends
	excusedWorkers   applyRule = version.V8 // the end of a session or of a recall waits while something holds healthy workers up

	// Of keys, prefixes and administrative commands.
	wholePrefixes    applyRule = 3          // the prefix "scans" no longer covers "scans-hr/1"
	monitorRole      applyRule = 3          // a key may have the role of a monitor
	poolReach        applyRule = 3          // to hold a block or a group's share, a key must reach all the streams that it covers
	countedRules     applyRule = 3          // the retention rules' version counts their changes, where it was the last stamp
	seekReach        applyRule = version.V4 // to seek, a key needs that reach too
	strictStamps     applyRule = version.V4 // a command that may be a late copy overrides nothing
	distinctGroups   applyRule = version.V4 // a new group's "scans" and "scans*" differ
	keyLimits        applyRule = version.V5 // a key may create only so many streams, and a revoked one leaves room for another
	freshKeyIDs      applyRule = version.V6 // a key that is created after a recovery gets no id that a lost one may have had
	restoredKeyIDs   applyRule = version.V8 // nor does one that is created after a restore
	freshVerdicts    applyRule = version.V6 // a member stops counting as failing as soon as most of its shards do not fail
	clockLeaps       applyRule = version.V6 // a leap of a worker's clock does not count toward its rate
	partsFollowPools applyRule = version.V6 // a seek or a skip takes turns with the deletion and the shrinking of its pool
	lapsedTrims      applyRule = version.V6 // a trim, a skip of an event or a seek to a cursor from before a recovery is refused, where its sender took a new stamp
	refilingInSteps  applyRule = version.V7 // the pools learn in steps that a key is revoked, or that a cap has changed
	waitingRules     applyRule = version.V7 // an age limit waits for an inbox's pools unless it is strict, and for the groups that it names
	keptWaits        applyRule = version.V8 // only a forced command ends a rule's wait for a group

	// Of inboxes.
	judgedSeeks     applyRule = version.V8 // a seek is refused if it passes the end of a partition, or repeats advice that is out of date
	runningSums     applyRule = version.V6 // a publish may name its epoch, and a checksum of all that its producer has sent
	lastPublishes   applyRule = version.V7 // an inbox remembers where each producer's last publish began
	notedRepeats    applyRule = version.V8 // and where its call began, if that had repeats
	soughtInboxes   applyRule = version.V7 // a pool remembers which inbox it reads when a seek replaces the cursors that said so
	doubtedRepeats  applyRule = version.V6 // after a loss, an inbox confirms no repeat of an earlier event
	summedPublishes applyRule = version.V7 // every publish names its epoch, so every producer that goes on has a running checksum
	listedSnapshots applyRule = version.V8 // an inbox lists a limited number of streams with snapshots, and drops cursors that another tenant may have stored
	notedSeeks      applyRule = version.V8 // seeks and new groups are counted, and a pool remembers which blocks have their cursors from one
	distinctSums    applyRule = version.V8 // no two inboxes have one checksum

	// Of storage.
	drainedEnds    applyRule = version.V6 // a set that loses slots records where the streams end
	eventsInLog    applyRule = 3          // set 0's events stay in the log, where a verdict held them
	formerNodes    applyRule = version.V6 // a set remembers the nodes that it has dropped
	drainedCuts    applyRule = 3          // a drained set 0 is cut when it is idle, so that it does not hold the log
	windowSlack    applyRule = 3          // a set whose bundles arrive late gets more unsealed windows
	savesOnServers applyRule = 3          // set 0 takes every save of a group's share
	fingerprints   applyRule = version.V4 // runs keep which batch each event came in
	keptVerdicts   applyRule = version.V4 // the verdicts of sealed windows are kept for a node that lags
	keptOnServers  applyRule = version.V8 // and for a server that does, since the archive may lose their run
	queuedErasures applyRule = version.V4 // an erasure waits for the last one, where it took its place
	datedErasures  applyRule = version.V5 // one that has waited says when it was asked for, since a recovery may lie between
	erasedIndexes  applyRule = version.V8 // an erasure waits until every node is rid of the old indexes of archived runs
	notedLog       applyRule = version.V4 // the state keeps the log's lineage and time labels
	uncountedSets  applyRule = version.V5 // removed sets do not count toward the limit
	fixedSplits    applyRule = version.V5 // a new group keeps its widest range, since ids may be used again
)

// has reports whether the entry being applied is under a rule.
func (m *Machine) has(r applyRule) bool { return m.version >= uint8(r) }
