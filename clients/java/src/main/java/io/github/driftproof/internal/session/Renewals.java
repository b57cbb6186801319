package io.github.driftproof.internal.session;

import io.github.driftproof.internal.core.Pauses;
import io.github.driftproof.internal.core.Term;
import io.github.driftproof.internal.doors.Visit;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.loop.Signal;
import io.github.driftproof.internal.net.Rpc;
import io.github.driftproof.v1.RenewRequest;
import io.github.driftproof.v1.SessionUpdate;

/**
 * Renews a session once in each period, however late the answers are. Only a failure, a move, a
 * lapse or a roll call brings a renewal forward. Each try has a new number, so that its
 * confirmation counts from its own sending.
 */
final class Renewals {
  /** A trip that takes longer is slow for load, and not for distance. */
  private static final double FARTHEST_TRIP = 0.4;

  private final Session session;
  private final double lease;
  private final Pauses pauses;
  private final Signal urgent = new Signal();
  private Scope turn;
  private long sent;
  private long heard;
  private double quickest = Double.POSITIVE_INFINITY;

  Renewals(Session session) {
    this.session = session;
    lease = session.setup.lease();
    pauses = new Pauses(0.01, Math.min(0.5, lease / 6));
  }

  /** Sends the next renewal at once, unless one is on its way. */
  void renewSoon() {
    urgent.fire();
  }

  /** Shows that this worker lives, after another has claimed that it is dead. */
  void answerRollCall() {
    if (turn != null) {
      turn.finish(this::start);
    }
  }

  void start() {
    session.doors.atDoor(session.scope, this::renewAt);
  }

  /** Returns the time of the quickest renewal, as far as distance can explain it. */
  double distance() {
    return Math.min(quickest, FARTHEST_TRIP);
  }

  /** A far client has used up much of a short lease when an answer comes, so it renews sooner. */
  private double period() {
    double distance = heard > 0 ? distance() : 0;
    return Math.max(lease / 3 - distance / 2, lease / 6);
  }

  private void renewAt(Visit visit) {
    Scope mine = session.scope.child();
    turn = mine;
    Runnable next = () -> mine.finish(this::start);
    mine.after(period(), next);
    Scope untilMove = visit.door().leaving().await(mine, next);
    long number = ++sent;
    send(
        visit,
        number,
        () -> {
          untilMove.cancel();
          double remaining = session.term.remaining() / 1e9;
          if (heard >= number && remaining > 0) {
            pauses.reset();
            urgent.awaitUpTo(mine, remaining / 2, next);
          } else {
            mine.after(pauses.next(), next);
          }
        });
  }

  private void send(Visit visit, long number, Runnable then) {
    session.setup.identity().note(session.id, number);
    Term.Sending sending = session.term.sending();
    RenewRequest request =
        RenewRequest.newBuilder()
            .setSession(session.id)
            .setNumber(number)
            .setHeard(heard)
            .setClockMs(Math.max((sending.at() - session.began) / 1_000_000, 0))
            .setHave(session.holdings.version())
            .setFlushing(session.holdings.isFlushing())
            .build();
    double began = Loop.now();
    Scope attempt = session.scope.child();
    attempt.after(
        lease / 4 + session.doors.patience().beforeDial(),
        () -> {
          if (heard < number) {
            visit.stuck(Rpc.RENEW.name());
          }
        });
    // By then its answer could extend nothing.
    attempt.after(lease, attempt::cancel);
    session.doors.ask(
        attempt,
        visit,
        Rpc.RENEW,
        request,
        0,
        reply -> {
          heard = Math.max(heard, number);
          quickest = Math.min(quickest, Loop.now() - began);
          confirm(attempt, sending, Rpc.RENEW.parse(reply), then);
        },
        silence -> attempt.finish(then));
  }

  private void confirm(Scope attempt, Term.Sending sending, SessionUpdate update, Runnable then) {
    // One of the changes may revoke a lease.
    session.holdings.catchUp(
        attempt,
        update,
        () -> {
          session.confirm(sending, update);
          attempt.finish(then);
        });
  }
}
