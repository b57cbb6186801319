package conformance

import "github.com/driftproof/driftproof/driftprooftest"

func init() {
	add := func(name string, secure bool, check func(*world)) {
		rule := rules[0]
		rule.name, rule.options, rule.check = name, driftprooftest.Options{Servers: 1, Secure: secure}, check
		rules = append(rules, rule)
	}
	add("NoKeyIsSentBeforeTheRevocationsAreKnown", true, noKeyIsSentBeforeTheRevocationsAreKnown)
	add("AClientThatWasAwayAsksWhatIsRevoked", true, aClientThatWasAwayAsksWhatIsRevoked)
	add("JoinedCAFilesMayEachHaveAByteOrderMark", true, joinedCAFilesMayEachHaveAByteOrderMark)
	add("AClientThatWasPausedAsksWhatIsRevoked", true, aClientThatWasPausedAsksWhatIsRevoked)
	add("TheWaitForABulletinFitsTheLease", true, theWaitForABulletinFitsTheLease)
	add("ABalancerWithManyDoorsServesAfterARevocation", true, aBalancerWithManyDoorsServesAfterARevocation)
	add("EveryAddressOfANameIsAskedWhatIsRevoked", true, everyAddressOfANameIsAskedWhatIsRevoked)
	add("AClientBeyondLoopbackSaysWhichClusterItMeans", false, aClientBeyondLoopbackSaysWhichClusterItMeans)
}
