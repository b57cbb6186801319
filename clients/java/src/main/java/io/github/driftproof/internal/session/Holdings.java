package io.github.driftproof.internal.session;

import com.google.protobuf.ByteString;
import io.github.driftproof.DriftproofException;
import io.github.driftproof.ErrorCode;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.core.Outbox;
import io.github.driftproof.internal.core.Recalls;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.net.Rpc;
import io.github.driftproof.v1.Change;
import io.github.driftproof.v1.ChangesRequest;
import io.github.driftproof.v1.LeaseRef;
import io.github.driftproof.v1.SessionUpdate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** A session's leases, as the service's changes give and take them. */
final class Holdings {
  /** This is the pause before a server that is behind is asked again. */
  private static final double BEHIND_PAUSE = 0.02;

  private final Session session;
  private final Consumer<Grant> dealt;
  private final Recalls recalls;
  private final Map<LeaseRef, Grant> grants = new LinkedHashMap<>();
  private long version;
  private ByteString slotSets = ByteString.EMPTY;

  Holdings(Session session, Consumer<Grant> dealt) {
    this.session = session;
    this.dealt = dealt;
    recalls = new Recalls(session.setup.lease());
  }

  long version() {
    return version;
  }

  List<Grant> all() {
    return List.copyOf(grants.values());
  }

  Grant of(Outbox outbox) {
    return grants.get(outbox.lease());
  }

  /** Takes the storage set of each slot, as a door has told them. */
  void place(ByteString latest) {
    if (!latest.equals(slotSets)) {
      slotSets = latest;
      all().forEach(grant -> grant.follow(latest));
    }
  }

  /** Decides for one renewal. */
  boolean isFlushing() {
    return recalls.flushing(Loop.now());
  }

  /** Keeps asking for changes, except while the door would send notice of any. */
  void watch() {
    Scope scope = session.scope;
    session.doors.atDoor(
        scope,
        visit -> {
          if (!visit.door().awaitNews(scope, session.id.getSecret(), version, this::watch)) {
            fetch(scope, Rpc.POLL_MS, update -> catchUp(scope, update, this::watch));
          }
        });
  }

  private void fetch(Scope scope, int waitMs, Consumer<SessionUpdate> then) {
    var request =
        ChangesRequest.newBuilder().setSession(session.id).setHave(version).setWaitMs(waitMs);
    session.doors.poll(
        scope,
        Rpc.CHANGES,
        request.build(),
        waitMs,
        reply -> then.accept(Rpc.CHANGES.parse(reply)));
  }

  /** Applies every change up to the update's version. */
  void catchUp(Scope scope, SessionUpdate update, Runnable then) {
    catchUp(scope, update, update.getVersion(), then);
  }

  private void catchUp(Scope scope, SessionUpdate update, long goal, Runnable then) {
    long had = version;
    for (Change change : update.getChangesList()) {
      if (change.getVersion() == version + 1) {
        version++;
        apply(change);
      }
    }
    if (version >= goal) {
      then.run();
    } else {
      scope.after(
          version == had ? BEHIND_PAUSE : 0,
          () -> fetch(scope, 0, more -> catchUp(scope, more, goal, then)));
    }
  }

  private void apply(Change change) {
    LeaseRef ref =
        LeaseRef.newBuilder().setShardId(change.getShardId()).setToken(change.getToken()).build();
    Optional<Grant> known = Optional.ofNullable(grants.get(ref));
    switch (change.getKind()) {
      case KIND_GRANTED -> {
        if (known.isEmpty()) {
          take(new Grant(session, ref, change));
        }
      }
      case KIND_RECALLED -> known.ifPresent(grant -> recall(grant, change.getExtendable()));
      case KIND_REVOKED -> known.ifPresent(this::revoke);
      case KIND_BUSY ->
          session.claims.refuse(
              change.getShard(),
              Errors.of(ErrorCode.BUSY, "the shard \"%s\" is held", change.getShard()));
      case KIND_REFUSED -> {
        if (change.getShard().isEmpty()) {
          session.commands.refuse(Errors.from(change.getError()));
        } else {
          session.claims.refuse(change.getShard(), Errors.from(change.getError()));
        }
      }
      case KIND_ROLL_CALL -> session.renewals.answerRollCall();
      case KIND_RETIRED -> session.onRetired.accept(Errors.from(change.getError()));
      default -> {}
    }
  }

  private void take(Grant grant) {
    grants.put(grant.outbox().lease(), grant);
    if (session.claims.meet(grant)) {
      return;
    }
    if (session.isOpen() && !grant.change().getPool().isEmpty()) {
      // If it is lost, the pool's next holder goes on from the cursor.
      grant.told();
      dealt.accept(grant);
    } else {
      grant.startRelease();
    }
  }

  private void recall(Grant grant, boolean extendable) {
    grant.drain();
    if (extendable) {
      recalls.add(grant, Loop.now());
    }
  }

  private void revoke(Grant grant) {
    finish(grant, grant.isGivenBack() ? null : Errors.revoked());
    grant.noteRevoked();
  }

  /** Ends a lease, which was lost for that reason, or with null was released. */
  void finish(Grant grant, DriftproofException loss) {
    Outbox outbox = grant.outbox();
    if (grants.remove(outbox.lease()) == null) {
      return;
    }
    recalls.remove(grant);
    grant.end(loss);
    // After a conflict, the numbers below the token's end may hold other bytes.
    if (outbox.hasSent() && !Errors.is(loss, ErrorCode.CONFLICT)) {
      session.settling.add(outbox);
    } else {
      outbox.giveUp();
    }
  }

  /**
   * Ends a lease whose append has failed. It is also released, since settling waits for the token's
   * end.
   */
  void giveUp(Outbox outbox, DriftproofException why) {
    Grant grant = of(outbox);
    finish(grant, why);
    session.commands.release(grant);
  }
}
