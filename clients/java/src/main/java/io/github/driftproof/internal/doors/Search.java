package io.github.driftproof.internal.doors;

import io.github.driftproof.internal.core.Backoff;
import io.github.driftproof.internal.core.Patience;
import io.github.driftproof.internal.core.Pauses;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.loop.Signal;
import io.github.driftproof.internal.net.Door;
import io.github.driftproof.internal.net.Door.Health;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Dials one door after another, as the backoff allows, until one is better. An earlier dial that is
 * slow can still win.
 */
final class Search {
  private static final double WARN_AFTER = 5;
  private static final double LONGEST_LEADER_PAUSE = 4;

  /** Within the limit on a handshake, TCP repeats its first packet at least this often. */
  private static final double LONGEST_SYN_GAP = 4;

  /** An address that names no node is dialled as often as so many doors would be. */
  private static final int DOORS_BEHIND = 3;

  private record Attempt(Door door, double began) {}

  private final Watch watch;
  private final Visit leaving;
  private final Scope scope;
  private final double began = Loop.now();
  private final Pauses betweenRounds;
  private final Map<String, Attempt> latest = new HashMap<>();
  private final Signal attemptEnded = new Signal();
  private final Deque<String> round = new ArrayDeque<>();
  private int roundSize;

  Search(Watch watch, Visit leaving, Scope scope) {
    this.watch = watch;
    this.leaving = leaving;
    this.scope = scope;
    betweenRounds = new Pauses(0.05, Math.min(1, watch.lease / 6));
  }

  void start() {
    watch.obstacle = leaving.door().obstacle();
    scope.after(
        WARN_AFTER,
        () ->
            Loop.LOG.log(
                Level.WARNING, "no door answers, and the client keeps trying: " + watch.obstacle));
    beginRound();
  }

  private boolean isHurried() {
    return leaving.endangersLeases() && Loop.now() - began >= watch.lease / 6;
  }

  private void beginRound() {
    String own = leaving.door().addr();
    boolean first = roundSize == 0;
    round.addAll(
        watch.ranking.round(own, isHurried(), first && leaving.missesLeader(), Loop.now()));
    if (leaving.isLost() || round.isEmpty()) {
      // It may be a load balancer's address, or its node may have restarted.
      round.add(own);
    }
    boolean onlyNodes = round.stream().allMatch(watch.network.directory()::namesANode);
    roundSize = Math.max(round.size(), onlyNodes ? 1 : DOORS_BEHIND);
    next();
  }

  private void next() {
    while (!round.isEmpty()) {
      String addr = round.remove();
      if (!isUnderWay(latest.get(addr))) {
        dialInTurn(addr, Pauses.between(0.75, 1));
        return;
      }
    }
    scope.after(betweenRounds.next(), this::beginRound);
  }

  private boolean isUnderWay(Attempt attempt) {
    return attempt != null
        && !attempt.door.isLeft()
        && (attempt.door.answers() > 0
            || (watch.lease / 2 >= Math.min(LONGEST_SYN_GAP, Loop.now() - attempt.began)
                && watch.network.directory().namesANode(attempt.door.addr())));
  }

  private void dialInTurn(String addr, double share) {
    double now = Loop.now();
    // Service time runs again as soon as an outage ends, so a round must then fit into half a
    // lease.
    double most =
        isHurried() ? Math.max(watch.lease / 2 / roundSize, Backoff.FIRST) : Backoff.LONGEST;
    double early = watch.backoff.remaining(now, share, most);
    if (early > 0) {
      attemptEnded.awaitUpTo(scope, Math.min(early, Backoff.FIRST), () -> dialInTurn(addr, share));
      return;
    }
    watch.backoff.dialled(now);
    // The next round then tries others first.
    watch.ranking.eject(addr, false, now);
    var attempt = new Attempt(new Door(watch.network, addr, false), now);
    latest.put(addr, attempt);
    Scope trying = scope.child();
    trying.onCancel(
        () -> {
          if (!watch.isAt(attempt.door)) {
            attempt.door.leave();
          }
        });
    greet(
        trying,
        attempt,
        new Pauses(Patience.LEAST, Math.min(LONGEST_LEADER_PAUSE, watch.lease / 2)));
    next();
  }

  /**
   * Moves to a door if it is better. One that has no leader is asked again on the same connection.
   */
  private void greet(Scope trying, Attempt attempt, Pauses pauses) {
    Watch.greet(
        trying,
        attempt.door,
        health -> {
          if (health == Health.LEADERLESS && !leaving.isLost()) {
            trying.after(pauses.next(), () -> greet(trying, attempt, pauses));
            return;
          }
          watch.backoff.ended(attempt.began, Loop.now());
          attemptEnded.fire();
          if (health == Health.DEAD) {
            watch.obstacle = attempt.door.obstacle();
          } else {
            leaving.failOver(attempt.door);
          }
          trying.cancel();
        });
  }
}
