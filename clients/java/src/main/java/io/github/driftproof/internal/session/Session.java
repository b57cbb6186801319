package io.github.driftproof.internal.session;

import io.github.driftproof.DriftproofException;
import io.github.driftproof.ErrorCode;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.core.Term;
import io.github.driftproof.internal.doors.Doors;
import io.github.driftproof.internal.loop.ClientLock.Wakeup;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.loop.Signal;
import io.github.driftproof.internal.loop.Waits;
import io.github.driftproof.internal.net.Rpc;
import io.github.driftproof.v1.CloseSessionRequest;
import io.github.driftproof.v1.OpenSessionRequest;
import io.github.driftproof.v1.SessionUpdate;
import java.lang.System.Logger.Level;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A session, which leases hang on. If any part of it fails, it ends. */
public final class Session {
  final Setup setup;
  final Doors doors;
  final Scope scope;
  final Renewals renewals;
  final Term term;
  final Holdings holdings;
  final Commands commands = new Commands(this);
  final Claims claims = new Claims(this);
  final Settling settling;

  /** When it was made, by the clock that times its leases. */
  final long began;

  /** This is signalled at each renewal, and when a lease that waits for it begins to drain. */
  final Wakeup renewed;

  final Signal ended = new Signal();

  /** This is called when its pool has been retired. */
  Consumer<DriftproofException> onRetired = why -> {};

  io.github.driftproof.v1.Session id = io.github.driftproof.v1.Session.getDefaultInstance();

  /** Why it has ended, or null. */
  DriftproofException error;

  private final Map<Integer, Pipeline> pipelines = new HashMap<>();
  private boolean closing;

  /** Opens a session, and takes what to do with the shards that a pool deals to it. */
  Session(Setup setup, Consumer<Grant> dealt) {
    this.setup = setup;
    doors = setup.doors();
    scope = setup.loop().root().child(this::failed);
    renewals = new Renewals(this);
    term = new Term(setup.clock(), renewals::renewSoon);
    began = setup.clock().getAsLong();
    holdings = new Holdings(this, dealt);
    settling = new Settling(doors);
    renewed = setup.loop().lock().newWakeup();
    scope.soon(() -> doors.awaitWidePath(scope, this::open));
  }

  boolean isOpen() {
    return error == null && !closing;
  }

  /** Says whether it has ended, and each of its appends has an outcome. */
  boolean isFinished() {
    return error != null && !settling.isPending();
  }

  boolean hasProgressed() {
    return !pipelines.values().stream().filter(Pipeline::hasProgressed).toList().isEmpty();
  }

  private void open() {
    var request =
        OpenSessionRequest.newBuilder()
            .setSecret(new SecureRandom().nextLong() | 1)
            .setLeaseMs((int) Math.round(setup.lease() * 1000))
            .setWorker(setup.worker());
    Term.Sending sent = term.sending();
    doors.call(
        scope,
        Rpc.OPEN_SESSION,
        request.build(),
        update -> {
          id = update.getSession();
          settling.epoch = update.getEpoch();
          setup.identity().note(id, 0);
          holdings.catchUp(
              scope,
              update,
              () -> {
                confirm(sent, update);
                renewals.start();
                holdings.watch();
                commands.start();
              });
        });
  }

  /** Extends the leases. The changes up to the update's version must have been applied. */
  void confirm(Term.Sending sent, SessionUpdate update) {
    term.confirm(
        sent,
        Math.min(TimeUnit.MILLISECONDS.toNanos(update.getHoldMs()), (long) (setup.lease() * 1e9)));
    renewed.signalAll();
    pipelines.values().forEach(Pipeline::renewed);
  }

  Pipeline pipelineFor(int storageSet) {
    return pipelines.computeIfAbsent(storageSet, set -> new Pipeline(this, set));
  }

  /** Releases every lease and ends the session. It then goes on once each append has an outcome. */
  void close(Scope within, Runnable then) {
    if (error != null) {
      settling.await(within, then);
      return;
    }
    ended.await(within, () -> settling.await(within, then));
    if (!closing) {
      closing = true;
      claims.refuseAll(Errors.closed());
      holdings.all().forEach(Grant::startRelease);
      // Closing the client reports any failure.
      Waits.forAll(
          holdings.all(),
          (grant, done) -> grant.flush(Loop.DIRECT).whenComplete((next, failure) -> done.run()),
          () -> scope.soon(this::sendClose));
    }
  }

  private void sendClose() {
    if (id.getOpened() == 0) {
      // If the open arrives, that session holds nothing and runs out.
      end(Errors.closed());
    } else {
      doors.call(
          scope,
          Rpc.CLOSE_SESSION,
          CloseSessionRequest.newBuilder().setSession(id).build(),
          done -> end(Errors.closed()));
    }
  }

  /** Ends the session and its appends without the service's word. */
  void abort(DriftproofException why) {
    end(why);
    settling.giveUp();
  }

  private void failed(RuntimeException failure) {
    if (!(failure instanceof DriftproofException)) {
      Loop.LOG.log(Level.ERROR, "the session failed", failure);
    }
    end(Errors.wrap(failure));
  }

  private void end(DriftproofException why) {
    if (error != null) {
      return;
    }
    error = why;
    scope.cancel();
    // If the service has ended the session, that completes any release.
    boolean freed = why.code() == ErrorCode.CLOSED || why instanceof Errors.SessionEnded;
    holdings
        .all()
        .forEach(grant -> holdings.finish(grant, freed && grant.isGivenBack() ? null : why));
    claims.refuseAll(why);
    setup.identity().forget(id);
    ended.fire();
  }
}
