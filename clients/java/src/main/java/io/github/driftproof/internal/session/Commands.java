package io.github.driftproof.internal.session;

import com.google.protobuf.MessageLite;
import io.github.driftproof.DriftproofException;
import io.github.driftproof.internal.net.Rpc;
import io.github.driftproof.v1.AcquireRequest;
import io.github.driftproof.v1.JoinPoolRequest;
import io.github.driftproof.v1.ReleaseRequest;
import io.github.driftproof.v1.SessionUpdate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Sends a session's acquires, releases and joins, one at a time. What gathers meanwhile goes
 * together in the next.
 */
final class Commands {
  private enum Kind {
    ACQUIRE,
    TRY,
    RELEASE,
    POOL
  }

  private static final class Command {
    Kind kind;
    JoinPoolRequest pool;

    /** These are to be acquired, or in a release, to be withdrawn. */
    final List<Claims.Claim> claims = new ArrayList<>();

    final List<Grant> grants = new ArrayList<>();
    DriftproofException refusal;
  }

  private final Session session;
  private final Deque<Command> queue = new ArrayDeque<>();
  private Command sending;
  private boolean idle;
  private long counter;

  Commands(Session session) {
    this.session = session;
  }

  void acquire(Claims.Claim claim, boolean wait) {
    withRoom(wait ? Kind.ACQUIRE : Kind.TRY).claims.add(claim);
  }

  void withdraw(Claims.Claim claim) {
    withRoom(Kind.RELEASE).claims.add(claim);
  }

  void release(Grant grant) {
    withRoom(Kind.RELEASE).grants.add(grant);
  }

  /** Joins or leaves a pool. A join that is refused ends the session. */
  void changePool(JoinPoolRequest request) {
    withRoom(Kind.POOL).pool = request;
  }

  /** Notes that the command on its way was refused as a whole. */
  void refuse(DriftproofException why) {
    if (sending != null) {
      sending.refusal = why;
    }
  }

  private Command withRoom(Kind kind) {
    Command last = queue.peekLast();
    if (last == null
        || last.kind != kind
        || kind == Kind.POOL
        || last.claims.size() + last.grants.size() >= Rpc.MAX_SHARDS) {
      last = new Command();
      last.kind = kind;
      queue.add(last);
    }
    if (idle) {
      idle = false;
      session.scope.soon(this::start);
    }
    return last;
  }

  void start() {
    sending = queue.poll();
    idle = sending == null;
    if (idle) {
      return;
    }
    counter++;
    long have = session.holdings.version();
    List<String> shards = sending.claims.stream().map(claim -> claim.shard).toList();
    switch (sending.kind) {
      case POOL ->
          send(
              Rpc.JOIN_POOL,
              sending.pool.toBuilder().setSession(session.id).setCounter(counter).setHave(have));
      case RELEASE -> {
        var request = ReleaseRequest.newBuilder().addAllWithdraw(shards);
        sending.grants.forEach(grant -> request.addLeases(grant.outbox().lease()));
        send(Rpc.RELEASE, request.setSession(session.id).setCounter(counter).setHave(have));
      }
      default -> {
        var request =
            AcquireRequest.newBuilder().addAllShards(shards).setWait(sending.kind == Kind.ACQUIRE);
        send(Rpc.ACQUIRE, request.setSession(session.id).setCounter(counter).setHave(have));
      }
    }
  }

  private void send(Rpc<SessionUpdate> rpc, MessageLite.Builder request) {
    session.doors.call(
        session.scope,
        rpc,
        request.build(),
        update -> session.holdings.catchUp(session.scope, update, this::applied));
  }

  private void applied() {
    if (sending.refusal != null && sending.kind == Kind.POOL && !sending.pool.getLeave()) {
      throw sending.refusal;
    }
    sending.grants.forEach(grant -> session.holdings.finish(grant, null));
    for (Claims.Claim claim : sending.claims) {
      if (sending.kind == Kind.RELEASE || sending.refusal != null) {
        session.claims.refuse(claim, sending.refusal);
      } else {
        claim.placed.run();
      }
    }
    start();
  }
}
