package io.github.driftproof.internal.doors;

import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.net.Door;
import io.github.driftproof.internal.net.Door.Health;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;

/** An idle connection to a second door, with which a failover takes no handshake. */
final class Standby {
  private final Watch watch;
  private Door door;

  Standby(Watch watch) {
    this.watch = watch;
  }

  /** Returns null if there is none. */
  Door door() {
    return door;
  }

  void forget(Door other) {
    if (door == other) {
      door = null;
    }
  }

  void discard(Door failed) {
    if (!watch.isAt(failed)) {
      watch.ranking.eject(failed.addr(), false, Loop.now());
      if (failed.isFull(false)) {
        watch.ranking.noteFull(failed.addr(), Loop.now());
      }
      failed.leave();
    }
    forget(failed);
  }

  /** Gives the time that the standby takes to pass a probe, which is infinite if it fails. */
  void time(Scope scope, DoubleConsumer then) {
    Door probed = door;
    if (probed == null) {
      then.accept(Double.POSITIVE_INFINITY);
      return;
    }
    double began = Loop.now();
    probed.probe(
        scope,
        health -> {
          if (health == Health.DEAD) {
            discard(probed);
          }
          then.accept(
              health == Health.WELL && probed == door
                  ? Loop.now() - began
                  : Double.POSITIVE_INFINITY);
        });
  }

  /**
   * Makes a door the standby if it answers, and says whether it is fit to be moved to by choice.
   */
  void make(Scope scope, String addr, boolean moving, Consumer<Boolean> then) {
    Door next =
        door != null && door.addr().equals(addr) ? door : new Door(watch.network, addr, true);
    Scope greeting = scope.child();
    greeting.onCancel(
        () -> {
          if (next != door && !watch.isAt(next)) {
            next.leave();
          }
        });
    Watch.greet(
        greeting,
        next,
        health -> {
          if (health == Health.DEAD || next.isFull(moving)) {
            discard(next);
          } else {
            replaceBy(next);
          }
          greeting.finish(
              () ->
                  then.accept(
                      health == Health.WELL && !next.isFull(moving) && next.leaveWithin() == 0));
        });
  }

  private void replaceBy(Door next) {
    if (door != null && door != next) {
      door.leave();
    }
    door = next;
    if (next.leaveWithin() > 0) {
      watch.ranking.eject(next.addr(), true, Loop.now());
    }
  }
}
