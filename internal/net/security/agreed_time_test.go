package security

import (
	"testing"
	"time"
)

func (n testNode) restart() testNode {
	heard, floor := n.SavedTimes()
	n.Node = must(Load(n.files, n.self, n.clock))
	n.RestoreTimes(heard, floor)
	return n
}

func TestAStepOfTheClockIsToldOnceItHasLasted(t *testing.T) {
	n := start(t, must(NewAuthority(t.TempDir(), "c", epoch)), one, 0, year/4)
	wantBehindBy := func(want time.Duration) {
		t.Helper()
		if got := n.clock.Wall().Sub(n.ExpiredBefore(true)); got != want {
			t.Fatalf("the time that it tells is %v behind its clock, want %v", got, want)
		}
	}
	for step := range time.Duration(3) { // a clock that keeps leaping is not believed
		n.clock.StepWall(48 * time.Hour)
		wantBehindBy((step + 1) * 48 * time.Hour)
		n.clock.Advance(settlesAfter - time.Second)
		wantBehindBy((step + 1) * 48 * time.Hour)
	}
	n.clock.Advance(time.Second)
	wantBehindBy(0)
	if got := n.clock.Wall().Sub(n.ExpiredBefore(false)); got != 3*48*time.Hour {
		t.Errorf("without the steps, the time that it tells is %v behind its clock", got)
	}
	n.clock.StepWall(-time.Hour)
	wantBehindBy(0)
}

func TestAClockThatWasCorrectedRefusesAnExpiredCertificate(t *testing.T) {
	ca := must(NewAuthority(t.TempDir(), "c", epoch))
	n := start(t, ca, one, year/2, year*3/4)
	n.clock.StepWall(year / 2)
	n.ExpiredBefore(true)
	if n.clock.Advance(settlesAfter); accepts(n, start(t, ca, two, 0, 0)) == nil {
		t.Error("it goes by the time at which it started")
	}
}

func TestOneClockThatIsAheadRefusesNoPeer(t *testing.T) {
	ca := must(NewAuthority(t.TempDir(), "c", epoch))
	n, older := start(t, ca, one, year/2, year/2), start(t, ca, two, 0, 0)
	n.hear(year / 2)
	n.clock.StepWall(year * 3 / 4) // past the peer's end
	n.ExpiredBefore(true)
	n.clock.Advance(settlesAfter)
	check(t, accepts(n, older))
	n.clock.StepWall(3 * year) // and past its own
	check(t, accepts(n.restart(), older))
}

func TestATimeThatHasCutANodeOffHoldsOnlyWhileItsOwnClockSaysSo(t *testing.T) {
	ca := must(NewAuthority(t.TempDir(), "c", epoch))
	n, server, expired := start(t, ca, one, year*3/4, 3*year), start(t, ca, two, year/2, 0), start(t, ca, Identity{"c", 0}, 0, 0)
	wrong := epoch.Add(3 * year).Unix()
	n.Hear(ServersTime{wrong, wrong, true}, server.Expires())
	if n.Hear(ServersTime{}, n.Expires()); accepts(n, server) == nil || accepts(n.restart(), server) == nil {
		t.Fatal("it accepts a certificate that has expired by its own clock and by most")
	}
	n.clock.StepWall(-year * 9 / 4)
	for _, n := range []testNode{n, n.restart()} {
		if check(t, accepts(n, server)); accepts(n, expired) == nil {
			t.Error("it accepts a certificate that ended before the servers' own")
		}
		n.hear(year * 3 / 4)
		check(t, accepts(n, expired))
	}
}

func TestTheAgreedTimeGoesBackOnlyIfMostClocksSaySo(t *testing.T) {
	n := start(t, must(NewAuthority(t.TempDir(), "c", epoch)), one, 0, 0)
	n.hear(year / 2)
	n.Hear(ServersTime{epoch.Unix(), epoch.Add(year * 3 / 4).Unix(), false}, n.Expires()) // one server is down, and one clock is behind
	if !n.Agreed().Equal(epoch.Add(year / 2)) {
		t.Errorf("the agreed time is %v", n.Agreed())
	}
}

func TestACertificateThatNoPathNeedsDoesNotShortenAChain(t *testing.T) {
	ca, ended := must(NewAuthority(t.TempDir(), "c", epoch)), must(NewAuthority(t.TempDir(), "c", epoch.Add(-50*year)))
	n, peer := start(t, ca, one, 0, 0), start(t, ca, two, 0, 0)
	due, end := n.Span(append(peer.current.Load().chain, ended.cert))
	if !due.Equal(peer.Due()) || !end.Equal(peer.Expires()) {
		t.Errorf("the chain is due on %v and ends on %v", due, end)
	}
}

func TestARightClockRefusesAnExpiredCertificateBesideASlowOne(t *testing.T) {
	ca := must(NewAuthority(t.TempDir(), "c", epoch))
	n := start(t, ca, one, year/2, year*5/4)
	n.Hear(ServersTime{epoch.Add(year * 3 / 4).Unix(), n.clock.Wall().Unix(), false}, n.Expires()) // the third server is down
	if accepts(n, start(t, ca, Identity{"c", 0}, 0, 0)) == nil {
		t.Error("it goes by the slow clock")
	}
}

func TestAServerThatAWrongTimeHasPutOutIsAcceptedOnceTheClocksAreRight(t *testing.T) {
	ca := must(NewAuthority(t.TempDir(), "c", epoch))
	n, older := start(t, ca, one, year/2, year*5/4), start(t, ca, two, 0, 0)
	wrong := n.clock.Wall().Unix()
	n.Hear(ServersTime{wrong, wrong, true}, older.Expires())
	n.Hear(ServersTime{wrong, wrong, false}, n.Expires())
	n.Hear(ServersTime{}, n.Expires()) // the third server has failed
	n.clock.StepWall(-year / 2)
	check(t, accepts(n, older), accepts(n.restart(), older))
}
