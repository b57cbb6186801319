package io.github.driftproof.internal.doors;

import io.github.driftproof.internal.core.Pauses;
import io.github.driftproof.internal.core.Ranking;
import io.github.driftproof.internal.core.Ranking.Ranked;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.loop.Signal;
import io.github.driftproof.internal.loop.Waits;
import io.github.driftproof.internal.net.Door;
import java.util.List;

/**
 * Moves a client from a door that works to the best one, and keeps the next best as the standby.
 */
final class Choice {
  private final Watch watch;
  private final Ranking ranking;
  private final Visit visit;
  private final Door door;
  private final Signal moveEnded = new Signal();
  private boolean moving;
  private boolean leavingSlowDoor;
  private Scope keeping;

  Choice(Watch watch, Visit visit) {
    this.watch = watch;
    this.visit = visit;
    ranking = watch.ranking;
    door = visit.door();
  }

  /** Looks for a better door and a standby. It waits for neither for long. */
  void improve(Scope scope, Runnable then) {
    moveEnded.awaitUpTo(
        scope,
        2 * watch.patience.beforeDial(),
        () ->
            watch.atDoor(
                scope,
                latest -> {
                  latest.choice.keepStandbyAfter(0);
                  then.run();
                }));
    move();
  }

  /**
   * Heeds the leader, which has found the door much slower than the others, and asks its clients to
   * spread their moves.
   */
  void leaveSlowDoor() {
    if (!leavingSlowDoor) {
      leavingSlowDoor = true;
      visit.scope.after(
          Pauses.between(0, door.leaveWithin()),
          () -> {
            leavingSlowDoor = false;
            if (door.leaveWithin() > 0) {
              move();
            }
          });
    }
  }

  private void move() {
    if (!moving) {
      moving = true;
      Scope scope = visit.scope.child();
      scope.onCancel(
          () -> {
            moving = false;
            moveEnded.fire();
          });
      // The others are timed only if the two best are not near.
      measure(scope, 2, () -> measure(scope, Integer.MAX_VALUE, () -> moveToBest(scope)));
    }
  }

  private void measure(Scope scope, int most, Runnable then) {
    Waits.forAll(
        ranking.untimed(door.addr(), most, Loop.now()),
        (addr, done) -> time(scope, addr, done),
        then);
  }

  private void time(Scope scope, String addr, Runnable then) {
    watch.network.time(
        scope,
        addr,
        trip -> {
          if (Double.isFinite(trip)) {
            ranking.timed(addr, trip);
          } else {
            ranking.eject(addr, false, Loop.now());
          }
          then.run();
        });
  }

  private void moveToBest(Scope scope) {
    String own = door.addr();
    String best =
        ranking.best(own, Loop.now()).stream()
            .filter(each -> !each.unlisted())
            .map(Ranked::addr)
            .filter(addr -> door.leaveWithin() == 0 || !addr.equals(own))
            .findFirst()
            .orElse(own);
    if (best.equals(own) || visit.isSearching()) {
      scope.cancel();
      return;
    }
    watch.standby.make(
        scope,
        best,
        true,
        fit -> {
          if (fit) {
            if (door.leaveWithin() > 0) {
              ranking.eject(own, true, Loop.now());
            }
            watch.adopt(watch.standby.door());
          }
          scope.cancel();
        });
  }

  /** Also keeps the standby's door from closing an idle connection. */
  void keepStandbyAfter(double seconds) {
    if (keeping != null) {
      keeping.cancel();
    }
    keeping = visit.scope.child();
    keeping.after(seconds, () -> keepStandby(true));
  }

  private void keepStandby(boolean mayTryAnother) {
    List<Ranked> others =
        ranking.best("", Loop.now()).stream()
            .filter(each -> !each.addr().equals(door.addr()) && !each.unknown())
            .toList();
    if (others.isEmpty() || visit.isSearching()) {
      return;
    }
    Ranked best = others.get(0);
    String present = watch.standby.door() == null ? "" : watch.standby.door().addr();
    boolean asGood =
        others.stream().anyMatch(each -> each.addr().equals(present) && each.tier() == best.tier());
    watch.standby.make(
        keeping,
        asGood ? present : best.addr(),
        false,
        fit -> {
          if (mayTryAnother && watch.standby.door() == null) {
            keepStandby(false);
          }
        });
  }
}
