package io.github.driftproof.internal.session;

import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.core.Joined;
import io.github.driftproof.internal.core.PathCheck;
import io.github.driftproof.internal.core.Pauses;
import io.github.driftproof.internal.doors.Visit;
import io.github.driftproof.internal.frames.Credit;
import io.github.driftproof.internal.frames.Flow;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.net.AppendStream;
import io.github.driftproof.internal.net.NoAnswer;
import io.github.driftproof.v1.AppendManyResponse;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Keeps a stream to the door while a pipeline has appends, and begins again whenever that breaks or
 * stalls.
 */
final class Sender implements AppendStream.Listener {
  private record Flight(List<Pipeline.Copy> copies, int cost) {}

  /** The door would end a stream of gRPC after a minute. */
  private static final double IDLE = 20;

  private final Session session;
  private final Pipeline pipeline;
  private final String kind;
  private final PathCheck path;
  private final Pauses pauses = new Pauses();
  private final Deque<Flight> flights = new ArrayDeque<>();

  /** This lasts from the wait for a door until the end of the pause after its stream. */
  private Scope attempt;

  private Visit visit;
  private AppendStream stream;
  private Flow flow = new Flow();
  private Runnable arrived;
  private boolean woken;
  private boolean resting;
  private boolean stalled;
  private long requests;
  private double waitingSince;

  Sender(Session session, Pipeline pipeline, String kind) {
    this.session = session;
    this.pipeline = pipeline;
    this.kind = kind;
    path = new PathCheck(session.setup.lease());
  }

  void wake() {
    if (!woken && !awaitsAnswer()) {
      woken = true;
      session.scope.soon(
          () -> {
            woken = false;
            send();
          });
    }
  }

  private boolean awaitsAnswer() {
    return stream != null && (flow.awaitsAnswer() || flights.size() >= stream.mostRequests());
  }

  /** Sends again all that is unanswered. */
  void abandon() {
    if (stream != null) {
      beginAgain(0);
    }
  }

  /** Takes a renewal, and ends the session if only renewals have got through for too long. */
  void judgePath() {
    PathCheck.Verdict verdict = path.renewed(Loop.now());
    if (verdict == PathCheck.Verdict.WARN) {
      Loop.LOG.log(Level.WARNING, PathCheck.ADVICE);
    } else if (verdict == PathCheck.Verdict.GIVE_UP) {
      session.doors.noteNarrowPath();
      throw new Errors.SessionEnded("the session was given up, since " + PathCheck.ADVICE);
    }
  }

  private void send() {
    if (attempt == null && !pipeline.hasReady()) {
      // Nothing waits for it.
      path.worked();
    } else if (attempt == null) {
      attempt = session.scope.child();
      session.doors.atDoor(attempt, this::connect);
    }
    if (stream != null) {
      stream.slotSets().ifPresent(session.holdings::place);
    }
    if (stream == null || stalled) {
      return;
    }
    if (!stream.isOutdated()) {
      sendWhatIsAllowed();
    } else if (flights.isEmpty()) {
      beginAgain(0);
    }
  }

  private void sendWhatIsAllowed() {
    double now = Loop.now();
    long room = flow.room(stream.firstCredit(), session.renewals.distance(), now);
    while (room > 0
        && flights.size() < stream.mostRequests()
        && pipeline.hasReady()
        && session.term.isHeld()) {
      List<Pipeline.Copy> copies = pipeline.take(room, flow.mark());
      if (!copies.isEmpty()) {
        room -= sendRequest(copies);
      }
    }
    if (!resting && flights.isEmpty() && pipeline.hasReady() && flow.rest(now) > 0) {
      resting = true;
      session.scope.after(
          flow.rest(now),
          () -> {
            resting = false;
            send();
          });
    }
  }

  private int sendRequest(List<Pipeline.Copy> copies) {
    if (flights.isEmpty()) {
      expectReply();
    }
    List<Joined> batches = new ArrayList<>(copies.size());
    copies.forEach(copy -> batches.add(copy.batch()));
    int cost = Joined.costOf(batches);
    flights.add(new Flight(copies, cost));
    flow.sent(cost, Loop.now());
    requests++;
    stream.send(session.id, batches);
    return cost;
  }

  private void connect(Visit at) {
    visit = at;
    waitingSince = Loop.now();
    if (!path.isInDoubt()) {
      open();
      return;
    }
    expectReply();
    visit
        .door()
        .probeWide(
            attempt,
            () -> {
              arrived.run();
              path.worked();
              open();
            },
            failure -> fail());
  }

  private void open() {
    // A handshake that is late may mean that the door has failed.
    Scope opening = attempt.child();
    visit.expect(opening, 0);
    visit
        .door()
        .openAppends(
            attempt,
            this,
            opened -> {
              opening.cancel();
              stream = opened;
              closeWhenIdle();
              send();
            });
  }

  private void closeWhenIdle() {
    long before = requests;
    attempt.after(
        IDLE,
        () -> {
          if (requests == before && flights.isEmpty()) {
            beginAgain(0);
          } else {
            closeWhenIdle();
          }
        });
  }

  private void expectReply() {
    if (!stalled) {
      waitingSince = Loop.now();
    }
    arrived = visit.expect(attempt, 0);
  }

  @Override
  public void replied(AppendManyResponse reply, Credit credit) {
    if (flights.isEmpty()
        || reply.getStored() + reply.getFailuresCount() != flights.element().copies.size()) {
      fail();
      return;
    }
    arrived.run();
    path.worked();
    Flight flight = flights.remove();
    flow.answered(flight.cost, credit, Loop.now());
    stalled |= pipeline.answer(flight.copies, reply);
    pipeline.resume();
    if (!stalled) {
      pauses.reset();
      visit.succeeded(kind);
    }
    if (!flights.isEmpty()) {
      expectReply();
    } else if (stalled) {
      fail();
    }
  }

  @Override
  public void held() {
    if (!flights.isEmpty()) {
      pipeline.held();
    }
  }

  @Override
  public void changed() {
    send();
  }

  @Override
  public void broken(RuntimeException failure) {
    if (!(failure instanceof NoAnswer)) {
      throw failure;
    }
    if (flights.isEmpty()) {
      beginAgain(pauses.next());
    } else {
      fail();
    }
  }

  private void fail() {
    visit.failed(kind, waitingSince);
    if (!stalled) {
      path.failed(waitingSince, Loop.now());
    }
    double told = stalled ? flow.afterRefusal(Loop.now()) : 0;
    beginAgain(told > 0 ? told : pauses.next());
  }

  private void beginAgain(double pause) {
    attempt.cancel();
    stream = null;
    if (!stalled || !flights.isEmpty()) {
      // The next stream may lead to another door.
      flow = new Flow();
    }
    stalled = false;
    flights.clear();
    pipeline.rewind();
    session.scope.after(
        pause,
        () -> {
          attempt = null;
          send();
        });
  }
}
