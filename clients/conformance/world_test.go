package conformance

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

// A rule that waits for a lease to run out uses the short one. The long one outlasts any stall of a busy machine.
const shortLease, longLease = 3 * time.Second, 30 * time.Second

var rules = []struct {
	name    string
	options driftprooftest.Options
	check   func(*world)
}{
	{"NamedLeasesPassInTurn", single, namedLeasesPassInTurn},
	{"WaitersOfOneClientKeepTheirPlaces", single, waitersOfOneClientKeepTheirPlaces},
	{"AWaiterBehindItsOwnReleaseKeepsItsPlace", single, aWaiterBehindItsOwnReleaseKeepsItsPlace},
	{"AWaitersSessionIsClosedWhenIdle", single, aWaitersSessionIsClosedWhenIdle},
	{"AReleaseAfterARevokeFreesTheShard", single, aReleaseAfterARevokeFreesTheShard},
	{"BadAppendsTakeNoNumber", single, badAppendsTakeNoNumber},
	{"ReadsAndTheFeedResume", single, readsAndTheFeedResume},
	{"ASubjectDoesNotMoveTheStartOfAReadFromATime", single, aSubjectDoesNotMoveTheStartOfAReadFromATime},
	{"ASubjectsReadFromATimeOutlastsATrim", single, aSubjectsReadFromATimeOutlastsATrim},
	{"AFeedEndsBehindAFasterWriter", single, aFeedEndsBehindAFasterWriter},
	{"ATrimDropsPushedPages", single, aTrimDropsPushedPages},
	{"LostRepliesStoreOnce", single, lostRepliesStoreOnce},
	{"ALostLeaseSettlesItsAppends", single, aLostLeaseSettlesItsAppends},
	{"AFlushCoversAnAppendThatWaits", single, aFlushCoversAnAppendThatWaits},
	{"AFlushTellsOfARefusedAppend", single, aFlushTellsOfARefusedAppend},
	{"WaitingAppendsKeepTheirOrder", single, waitingAppendsKeepTheirOrder},
	{"AFlushCoversASendThatWaits", single, aFlushCoversASendThatWaits},
	{"WaitingPublishesKeepTheirOrder", single, waitingPublishesKeepTheirOrder},
	{"ACancelledSendHasSentNothing", single, aCancelledSendHasSentNothing},
	{"ACloseStoresAllThatWasTaken", single, aCloseStoresAllThatWasTaken},
	{"ACloseWaitsWhileEventsAreStored", single, aCloseWaitsWhileEventsAreStored},
	{"ACloseWaitsForOneSlowSend", single, aCloseWaitsForOneSlowSend},
	{"ACloseGivesUpWithoutProgress", single, aCloseGivesUpWithoutProgress},
	{"ACloseGivesUpOnAStoppedSet", single, aCloseGivesUpOnAStoppedSet},
	{"ACloseReportsLostAppends", single, aCloseReportsLostAppends},
	{"EachCloseThatWaitsGetsTheOutcome", single, eachCloseThatWaitsGetsTheOutcome},
	{"ABacklogAtAKeysLimitLeavesInSmallBatches", driftprooftest.Options{Servers: 1, Secure: true}, aBacklogAtAKeysLimitLeavesInSmallBatches},
	{"FollowersLeaveRoomForOtherCalls", single, followersLeaveRoomForOtherCalls},
	{"ACloseReportsAStoppedProducer", driftprooftest.Options{Servers: 1, Secure: true}, aCloseReportsAStoppedProducer},
	{"AllRepeatedEventsAreCompared", single, allRepeatedEventsAreCompared},
	{"ADifferentEventAfterTheSameHeaderIsRefused", single, aDifferentEventAfterTheSameHeaderIsRefused},
	{"ACloseReportsRepeatsThatWereNotCompared", single, aCloseReportsRepeatsThatWereNotCompared},
	{"ACloseReportsRepeatsOfWhatCameAfterTheOpen", single, aCloseReportsRepeatsOfWhatCameAfterTheOpen},
	{"ARecoveryStopsNamedProducers", single, aRecoveryStopsNamedProducers},
	{"AHandlerMayClose", single, aHandlerMayClose},
	{"ADeadWorkerIsTakenOverAndAPausedOneIsNot", single, aDeadWorkerIsTakenOverAndAPausedOneIsNot},
	{"ADeadCopyOfALivingWorkerIsNotTakenOver", single, aDeadCopyOfALivingWorkerIsNotTakenOver},
	{"ARollCallBringsARenewal", single, aRollCallBringsARenewal},
	{"AWorkerThatDiesSlowlyIsTakenOver", single, aWorkerThatDiesSlowlyIsTakenOver},
	{"RenewalsAreNotedForASuccessor", single, renewalsAreNotedForASuccessor},
	{"APausedHolderIsFenced", single, aPausedHolderIsFenced},
	{"ALateReplyExtendsNothing", single, aLateReplyExtendsNothing},
	{"AClockStepSuspendsAndARenewalResumes", single, aClockStepSuspendsAndARenewalResumes},
	{"AFloodKeepsItsLease", single, aFloodKeepsItsLease},
	{"BusyHandlersCostNoLease", single, busyHandlersCostNoLease},
	{"HandlersThatReadCostNoLease", single, handlersThatReadCostNoLease},
	{"AClientThatBreaksGoesOnOrGivesUp", single, aClientThatBreaksGoesOnOrGivesUp},
	{"AClientOutOfFilesGoesOnOrGivesUp", single, aClientOutOfFilesGoesOnOrGivesUp},
	{"AFailingHandlerIsRunAgain", single, aFailingHandlerIsRunAgain},
	{"ABlockIsHandedOverWithNoRevoke", single, aBlockIsHandedOverWithNoRevoke},
	{"ARecallWaitsForLateAnswers", single, aRecallWaitsForLateAnswers},
	{"ARecallWaitsForAHandlerThatIsFlushing", single, aRecallWaitsForAHandlerThatIsFlushing},
	{"WorkStoresEachItemOnceThroughFaults", driftprooftest.Options{}, workStoresEachItemOnceThroughFaults},
	{"AShortSuspensionDoesNotCutAStopShort", single, aShortSuspensionDoesNotCutAStopShort},
	{"AStuckHandlerGivesUpItsShard", single, aStuckHandlerGivesUpItsShard},
	{"ARetiredPoolTurnsItsWorkersAway", single, aRetiredPoolTurnsItsWorkersAway},
	{"AWorkerThatFailsSlowlyLosesItsShards", single, aWorkerThatFailsSlowlyLosesItsShards},
	{"AWorkerWithOnlyUDPIsDealtNothing", single, aWorkerWithOnlyUDPIsDealtNothing},
	{"AWorkerWhoseLargePacketsAreLostGivesWay", single, aWorkerWhoseLargePacketsAreLostGivesWay},
	{"ASlowClockStopsInTime", single, aSlowClockStopsInTime},
	{"AFastClockKeepsItsLease", single, aFastClockKeepsItsLease},
	{"AnOddClockIsReported", single, anOddClockIsReported},
	{"ACursorIsSavedWithNoEvent", single, aCursorIsSavedWithNoEvent},
	{"AWorkerTakesOnlyItsOwnKind", single, aWorkerTakesOnlyItsOwnKind},
	{"BlocksStoreEachItemOnceThroughFaults", driftprooftest.Options{}, blocksStoreEachItemOnceThroughFaults},
	{"ASecondInboxReadGoesOnWhereTheFirstStopped", single, aSecondInboxReadGoesOnWhereTheFirstStopped},
	{"ASecondResumeOfASourceGoesOnWhereTheFirstStopped", single, aSecondResumeOfASourceGoesOnWhereTheFirstStopped},
	{"AnEventWhoseFunctionWasInterruptedIsHandledAgain", single, anEventWhoseFunctionWasInterruptedIsHandledAgain},
	{"AnEventWhoseFunctionMetTheCloseIsHandledAgain", single, anEventWhoseFunctionMetTheCloseIsHandledAgain},
	{"AnInboxReaderStopsJustBeforeARefusedItem", single, anInboxReaderStopsJustBeforeARefusedItem},
	{"ACursorPastTheEndOfAnInboxIsRefusedUntilASeek", single, aCursorPastTheEndOfAnInboxIsRefusedUntilASeek},
	{"TheCursorOfAnotherInboxIsRefused", single, theCursorOfAnotherInboxIsRefused},
	{"ABareCursorThatFitsTwoInboxesIsRefused", single, aBareCursorThatFitsTwoInboxesIsRefused},
	{"ABareCursorIsRefusedUnderAKeyWithAPrefix", driftprooftest.Options{Servers: 1, Secure: true}, aBareCursorIsRefusedUnderAKeyWithAPrefix},
	{"AReaderNamesItsInboxBeforeTheFirstEvent", single, aReaderNamesItsInboxBeforeTheFirstEvent},
	{"ATrimmedInboxSaysHowToGoOn", single, aTrimmedInboxSaysHowToGoOn},
	{"AnInboxReaderNoticesAPartitionThatHasNoReader", single, anInboxReaderNoticesAPartitionThatHasNoReader},
	{"ARecoveryMakesNoReaderSkipOrRepeat", single, aRecoveryMakesNoReaderSkipOrRepeat},
	{"APositionIsSavedOnlyAfterItsPage", single, aPositionIsSavedOnlyAfterItsPage},
	{"AShareIsToldThatItHasCaughtUp", single, aShareIsToldThatItHasCaughtUp},
	{"AnEmptyOwnPositionMeansTheBeginning", single, anEmptyOwnPositionMeansTheBeginning},
	{"AFailingConsumerWithItsOwnPositionSavesNothing", single, aFailingConsumerWithItsOwnPositionSavesNothing},
	{"AFailingConsumerBringsTheGroupToItsOwnPositionOnce", single, aFailingConsumerBringsTheGroupToItsOwnPositionOnce},
	{"AFailingConsumerBringsTheGroupIntoABatch", single, aFailingConsumerBringsTheGroupIntoABatch},
	{"APageBeginsOnlyWhileItsShareIsHeld", single, aPageBeginsOnlyWhileItsShareIsHeld},
	{"ASlowConsumerHandsOverWithNoRepeat", single, aSlowConsumerHandsOverWithNoRepeat},
	{"AnOperatorFreesAGroup", single, anOperatorFreesAGroup},
	{"AGroupMissesNothingThroughFaults", driftprooftest.Options{}, aGroupMissesNothingThroughFaults},
	{"AStoppedSetHoldsUpNoOtherShard", single, aStoppedSetHoldsUpNoOtherShard},
	{"ASlowSetHoldsUpNoOtherShard", single, aSlowSetHoldsUpNoOtherShard},
	{"AStoppedSetHoldsUpNoOtherSettling", single, aStoppedSetHoldsUpNoOtherSettling},
	{"ASaveWhoseRecordWasLostHasAnUnknownOutcome", single, aSaveWhoseRecordWasLostHasAnUnknownOutcome},
	{"ALeaseEndsIfItsConfirmedAppendsAreGone", single, aLeaseEndsIfItsConfirmedAppendsAreGone},
	{"ARecoveryEndsLeasesAndTellsReaders", single, aRecoveryEndsLeasesAndTellsReaders},
	{"AClusterThatIsFoundedAgainIsNotUsed", single, aClusterThatIsFoundedAgainIsNotUsed},
	{"ASilentDoorIsLeft", driftprooftest.Options{}, aSilentDoorIsLeft},
	{"AFailoverTakesNoHandshake", driftprooftest.Options{}, aFailoverTakesNoHandshake},
	{"NoStandbyIsKeptAtAFullDoor", single, noStandbyIsKeptAtAFullDoor},
	{"TheOwnZoneIsPreferred", single, theOwnZoneIsPreferred},
	{"TheZoneOfACutOffDoorIsTriedLast", single, theZoneOfACutOffDoorIsTriedLast},
	{"AFarClientRenewsSooner", single, aFarClientRenewsSooner},
	{"AForgottenConnectionIsNoticed", single, aForgottenConnectionIsNoticed},
	{"SilentGatewaysCostNoLease", single, silentGatewaysCostNoLease},
	{"AnOutageCostsNoLease", single, anOutageCostsNoLease},
	{"AQuietHolderOutlastsABrokenConnection", single, aQuietHolderOutlastsABrokenConnection},
	{"AStrangerBehindABalancerEndsNoLease", single, aStrangerBehindABalancerEndsNoLease},
	{"AHungDoorBehindABalancerIsPassedOver", single, aHungDoorBehindABalancerIsPassedOver},
	{"AHungDoorThatHasOnlyTheAppendsIsLeft", driftprooftest.Options{}, aHungDoorThatHasOnlyTheAppendsIsLeft},
	{"AHungHandshakeForEventsIsOutrun", driftprooftest.Options{Servers: 1, Secure: true}, aHungHandshakeForEventsIsOutrun},
	{"ABalancerThatAlternatesWithAHungDoorCostsNoLease", driftprooftest.Options{Servers: 1, Secure: true}, aBalancerThatAlternatesWithAHungDoorCostsNoLease},
	{"AReplacedClusterIsNoticedWithOneAddressGone", driftprooftest.Options{}, aReplacedClusterIsNoticedWithOneAddressGone},
	{"EveryAddressGetsItsTurnAndMayBeManyDoors", single, everyAddressGetsItsTurnAndMayBeManyDoors},
	{"EachConnectionIsJudgedByItsOwnProgress", single, eachConnectionIsJudgedByItsOwnProgress},
	{"ASlowDoorIsLeft", single, aSlowDoorIsLeft},
	{"ASlowLinkCarriesEverythingOnce", single, aSlowLinkCarriesEverythingOnce},
	{"LateAnswersCreateNoWork", driftprooftest.Options{}, lateAnswersCreateNoWork},
	{"ReconnectingIsPaced", driftprooftest.Options{}, reconnectingIsPaced},
	{"AnotherClusterIsNeverUsed", driftprooftest.Options{}, anotherClusterIsNeverUsed},
	{"AppendsGoAsFrames", driftprooftest.Options{Servers: 1, Secure: true}, appendsGoAsFrames},
	{"SmallAppendsGoAsDatagramsWhileThosePass", single, smallAppendsGoAsDatagramsWhileThosePass},
	{"AProxyForHTTP2IsEnough", driftprooftest.Options{Servers: 1, Secure: true}, aProxyForHTTP2IsEnough},
	{"KeysAreSentOverTLS", driftprooftest.Options{Servers: 1, Secure: true}, keysAreSentOverTLS},
	{"AKeyInAnotherSettingIsRefusedAndNotRepeated", driftprooftest.Options{Servers: 1, Secure: true}, aKeyInAnotherSettingIsRefusedAndNotRepeated},
	{"SettingsAreTakenAsPeopleSaveThem", driftprooftest.Options{Servers: 1, Secure: true}, settingsAreTakenAsPeopleSaveThem},
	{"ACAThatIsNoRootIsTrusted", driftprooftest.Options{Servers: 1, Secure: true}, aCAThatIsNoRootIsTrusted},
	{"ARevokedNodeGetsNoKey", driftprooftest.Options{Servers: 1, Secure: true}, aRevokedNodeGetsNoKey},
}

var single = driftprooftest.Options{Servers: 1}

// conform checks every rule against the driver that this command line starts.
func conform(t *testing.T, program ...string) { conformTo(t, "", program...) }

// conformTo checks only the rules whose names match a pattern.
func conformTo(t *testing.T, pattern string, program ...string) {
	running, chosen := make(chan struct{}, 4), regexp.MustCompile(pattern)
	for _, rule := range rules {
		if !chosen.MatchString(rule.name) {
			continue
		}
		t.Run(rule.name, func(t *testing.T) {
			t.Parallel()
			running <- struct{}{}
			t.Cleanup(func() { <-running })
			w := &world{T: t, program: program, cluster: driftprooftest.New(t, rule.options)}
			w.client = w.cluster.Client(func(c *driftproof.Config) { c.Lease = longLease })
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			w.ctx = ctx
			rule.check(w)
		})
	}
}

// world is one rule's cluster, and a client that no fault touches.
type world struct {
	*testing.T
	ctx     context.Context
	program []string
	cluster *driftprooftest.Cluster
	client  *driftproof.Client
}

// part checks one part of a rule, under a name of its own.
func (w *world) part(name string, check func(*world)) {
	w.Run(name, func(t *testing.T) {
		within := *w
		within.T = t
		check(&within)
	})
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) equal(what string, got, want any) {
	w.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		w.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func (w *world) await(what string, holds func() bool) {
	w.Helper()
	for !holds() {
		if time.Sleep(20 * time.Millisecond); w.ctx.Err() != nil {
			w.Fatalf("it never came true that %s", what)
		}
	}
}

func (w *world) describe(shard string) driftproof.ShardInfo {
	w.Helper()
	info, err := w.client.Describe(w.ctx, shard)
	w.must(err)
	return info
}

func (w *world) metric(door, name string) string {
	w.Helper()
	resp, err := http.Get("http://" + door + "/metrics")
	w.must(err)
	defer resp.Body.Close()
	metrics, err := io.ReadAll(resp.Body)
	w.must(err)
	match := regexp.MustCompile(`(?m)^` + name + ` (.*)`).FindSubmatch(metrics)
	if match == nil {
		w.Fatalf("%s has no metric %s", door, name)
	}
	return string(match[1])
}

func (w *world) events(shard string) (events []driftproof.Event) {
	w.Helper()
	for e, err := range w.client.Read(w.ctx, shard, driftproof.ReadOptions{}) {
		w.must(err)
		events = append(events, e)
	}
	return events
}

func (w *world) text(shard string) (text []string) {
	w.Helper()
	for _, e := range w.events(shard) {
		text = append(text, string(e.Data))
	}
	return text
}
