package io.github.driftproof.internal.doors;

import io.github.driftproof.internal.core.Patience;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.loop.Signal;
import io.github.driftproof.internal.net.Door;
import io.github.driftproof.internal.net.Door.Health;
import io.github.driftproof.internal.net.Rpc;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The client's time at one door. It hears how calls fare there, probes the door, and decides when
 * to leave.
 */
public final class Visit {
  /** The standby must answer so many times sooner, twice. */
  private static final int QUICKER = 4;

  private static final double RECHECK_AFTER = 0.1;
  private static final double LONGEST_PAUSE = 1;

  /** A kind of call may keep failing for this long, besides the patience. */
  private static final double STUCK_AFTER = 2;

  final Scope scope;
  final Choice choice;

  private final Watch watch;
  private final Patience patience;
  private final Door door;
  private final Signal lookAgain = new Signal();

  /** The kinds of call whose last try failed, and since when. */
  private final Map<String, Double> failing = new HashMap<>();

  private final Set<String> stuck = new HashSet<>();
  private Health health = Health.WELL;
  private boolean silent;
  private boolean cutOff;
  private int overdueCalls;
  private boolean failedSinceProbe;
  private boolean examining;
  private double leaderlessSince;
  private int standbyWins;
  private boolean comparing;
  private boolean crossChecking;
  private boolean awaitsStandby;
  private Scope search;

  Visit(Watch watch, Door door) {
    this.watch = watch;
    this.door = door;
    patience = watch.patience;
    scope = watch.network.loop().root().child();
    scope.onCancel(door::leave);
    choice = new Choice(watch, this);
  }

  public Door door() {
    return door;
  }

  void end() {
    scope.cancel();
  }

  boolean isDead() {
    return health == Health.DEAD;
  }

  boolean missesLeader() {
    return health == Health.LEADERLESS;
  }

  boolean isLost() {
    return silent || isDead();
  }

  boolean endangersLeases() {
    return isLost() || cutOff || stuck.contains(Rpc.RENEW.name());
  }

  boolean isSearching() {
    return search != null;
  }

  /**
   * Times the wait for an answer, which the service was asked to hold back for up to {@code wait}
   * seconds. Run the result when it comes, or cancel the scope if it will not.
   */
  public Runnable expect(Scope within, double wait) {
    double began = Loop.now();
    Scope waiting = within.child();
    waiting.after(
        wait + patience.beforeProbe(),
        () -> {
          overdueCalls++;
          waiting.onCancel(() -> overdueCalls--);
          examine();
        });
    return () -> {
      waiting.cancel();
      if (scope.isActive() && wait == 0) {
        patience.answered(began, Loop.now());
      }
    };
  }

  public void succeeded(String kind) {
    failing.remove(kind);
    if (stuck.remove(kind) || silent) {
      silent = false;
      reconsider();
    }
    if (door.leaveWithin() > 0) {
      choice.leaveSlowDoor();
    }
  }

  /** Notes that a try which began at that time got no verdict. */
  public void failed(String kind, double began) {
    if (!isDead()) {
      doubt();
      if (Loop.now() - failing.computeIfAbsent(kind, unused -> began)
          > STUCK_AFTER + patience.beforeDial()) {
        stuck(kind);
      }
    }
  }

  /**
   * Looks for another door until this kind of call succeeds, though the door may claim to be well.
   */
  public void stuck(String kind) {
    stuck.add(kind);
    reconsider();
  }

  void doubt() {
    failedSinceProbe = true;
    lookAgain.fire();
    examine();
  }

  void failOver(Door better) {
    // No probe shows whether a door is still stuck.
    watch.ranking.eject(door.addr(), !stuck.isEmpty(), Loop.now());
    watch.adopt(better);
  }

  private void examine() {
    if (!examining) {
      examining = true;
      scope.soon(() -> probe(Loop.now()));
    }
  }

  private void probe(double examinedSince) {
    examining = overdueCalls > 0 || failedSinceProbe || health == Health.LEADERLESS;
    if (!examining) {
      return;
    }
    // The probe must not wait behind events.
    door.separate();
    double began = Loop.now();
    Scope probing = scope.child();
    listen(probing);
    probing.after(Patience.PROBE_TIMEOUT, () -> race(probing, began, false));
    door.probe(
        probing,
        found -> {
          probing.cancel();
          judge(found);
          if (found != Health.DEAD) {
            patience.answered(began, Loop.now());
            double pause =
                Loop.now() - examinedSince < LONGEST_PAUSE
                    ? patience.forProbe()
                    : patience.beforeDial();
            lookAgain.awaitUpTo(
                scope,
                found == Health.WELL ? pause : Math.min(pause, LONGEST_PAUSE),
                () -> probe(examinedSince));
          }
        });
  }

  /** Counts the door as silent whenever it answers nothing else while a probe is out. */
  private void listen(Scope probing) {
    long answers = door.answers();
    probing.after(
        patience.beforeDial(),
        () -> {
          silent = door.answers() == answers;
          reconsider();
          listen(probing);
        });
  }

  /** Compares the standby with a door that has yet to answer a probe. */
  private void race(Scope probing, double began, boolean wonBefore) {
    watch.standby.time(
        probing,
        took -> {
          boolean won = QUICKER * took <= Loop.now() - began;
          if (won && wonBefore) {
            failOver(watch.standby.door());
          } else {
            // After a slow answer an outage may just have ended, for both doors.
            probing.after(
                Math.min(RECHECK_AFTER + took, LONGEST_PAUSE), () -> race(probing, began, won));
          }
        });
  }

  private void judge(Health found) {
    if (found == Health.LEADERLESS) {
      leaderlessSince = health == Health.LEADERLESS ? leaderlessSince : Loop.now();
      compare();
    } else if (found == Health.DEAD) {
      door.leave();
      watch.backoff.lost(Loop.now());
      fallBack();
    } else {
      standbyWins = 0;
      if (overdueCalls > 0 && door.isSplit() && !crossChecking) {
        crossCheck();
      }
      if (health == Health.LEADERLESS) {
        // The outage explains what has failed so far.
        failing.clear();
        stuck.clear();
      }
    }
    health = found;
    // An election is sat out.
    cutOff = found == Health.LEADERLESS && Loop.now() - leaderlessSince >= Patience.LEAST;
    silent = false;
    failedSinceProbe = false;
    reconsider();
  }

  /**
   * Probes the connection for events, which leads to another door. On a slow link that waits behind
   * the events.
   */
  private void crossCheck() {
    final String kind = "cross-check";
    crossChecking = true;
    double limit = patience.forCrossCheck(STUCK_AFTER + Patience.LEAST, Loop.now());
    Scope checking = scope.child();
    checking.after(
        limit,
        () -> {
          patience.crossCheckFailed(limit, Loop.now());
          stuck(kind);
        });
    probeUntilLed(checking, kind);
  }

  /** The door behind the connection for events may be cut off, and then says it has no leader. */
  private void probeUntilLed(Scope checking, String kind) {
    door.probeBulk(
        checking,
        found -> {
          if (found == Health.LEADERLESS) {
            checking.after(Patience.LEAST, () -> probeUntilLed(checking, kind));
            return;
          }
          checking.cancel();
          crossChecking = false;
          if (found == Health.WELL) {
            succeeded(kind);
          }
        });
  }

  /** Compares the standby with a door that has just said that it has no leader. */
  private void compare() {
    if (comparing) {
      return;
    }
    comparing = true;
    watch.standby.time(
        scope,
        took -> {
          comparing = false;
          standbyWins = Double.isFinite(took) && health != Health.WELL ? standbyWins + 1 : 0;
          if (standbyWins >= 2) {
            failOver(watch.standby.door());
          } else if (standbyWins > 0) {
            scope.after(RECHECK_AFTER, lookAgain::fire);
          }
        });
  }

  /** Takes any standby that answers in place of a dead door. Dials wait a moment for that. */
  private void fallBack() {
    Door other = watch.standby.door();
    if (other == null) {
      return;
    }
    awaitsStandby = true;
    Runnable dial =
        () -> {
          awaitsStandby = false;
          reconsider();
        };
    scope.after(patience.forProbe(), dial);
    other.probe(
        scope,
        found -> {
          if (found == Health.DEAD) {
            watch.standby.discard(other);
            dial.run();
          } else {
            failOver(other);
          }
        });
  }

  private void reconsider() {
    boolean wanted = isLost() || cutOff || !stuck.isEmpty();
    if (wanted && search == null && !awaitsStandby) {
      search = scope.child();
      search.soon(new Search(watch, this, search)::start);
    } else if (!wanted && search != null) {
      search.cancel();
      search = null;
    }
  }
}
