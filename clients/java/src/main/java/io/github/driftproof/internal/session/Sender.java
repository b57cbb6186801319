package io.github.driftproof.internal.session;

import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.core.PathCheck;
import io.github.driftproof.internal.core.Pauses;
import io.github.driftproof.internal.doors.Visit;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.net.Door;
import io.github.driftproof.internal.net.NoAnswer;
import io.github.driftproof.internal.net.Rpc;
import io.github.driftproof.v1.AppendManyRequest;
import io.github.driftproof.v1.AppendManyResponse;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Keeps a stream to the door while a pipeline has appends, and begins again whenever that breaks or
 * stalls.
 */
final class Sender {
  private static final int REQUESTS_IN_FLIGHT = 4;

  /** The door would end the stream after a minute. */
  private static final double IDLE = 20;

  private final Session session;
  private final Pipeline pipeline;
  private final String kind;
  private final PathCheck path;
  private final Pauses pauses = new Pauses();
  private final Deque<List<Pipeline.Copy>> flights = new ArrayDeque<>();

  /** This lasts from the wait for a door until the end of the pause after its stream. */
  private Scope attempt;

  private Visit visit;
  private Door.Call stream;
  private Runnable arrived;
  private boolean woken;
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
    if (!woken && flights.size() < REQUESTS_IN_FLIGHT) {
      woken = true;
      session.scope.soon(
          () -> {
            woken = false;
            send();
          });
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
    while (stream != null
        && !stalled
        && flights.size() < REQUESTS_IN_FLIGHT
        && pipeline.hasReady()
        && session.term.isHeld()) {
      List<Pipeline.Copy> copies = pipeline.take();
      if (!copies.isEmpty()) {
        if (flights.isEmpty()) {
          expectReply();
        }
        flights.add(copies);
        requests++;
        var request = AppendManyRequest.newBuilder().setSession(session.id);
        stream.send(
            () -> {
              copies.forEach(copy -> request.addBatches(copy.batch().toMessage()));
              return request.build();
            });
      }
    }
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
    stream = visit.door().stream(attempt, Rpc.APPEND_STREAM, this::replied, this::broken);
    closeWhenIdle();
    send();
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

  private void replied(byte[] bytes) {
    AppendManyResponse reply = Rpc.APPEND_STREAM.parse(bytes);
    if (flights.isEmpty()
        || reply.getStored() + reply.getFailuresCount() != flights.element().size()) {
      fail();
      return;
    }
    arrived.run();
    path.worked();
    stalled |= pipeline.answer(flights.remove(), reply);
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

  private void broken(RuntimeException failure) {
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
    beginAgain(pauses.next());
  }

  private void beginAgain(double pause) {
    attempt.cancel();
    stream = null;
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
