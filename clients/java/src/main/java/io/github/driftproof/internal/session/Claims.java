package io.github.driftproof.internal.session;

import io.github.driftproof.DriftproofException;
import io.github.driftproof.ErrorCode;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.loop.Signal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A session's acquires by name. It can have one claim on each shard. */
final class Claims {
  /** The interest in a shard, from the acquire until the lease or the wait has ended. */
  static final class Claim {
    final String shard;

    /** This is run once it stands in the service's queue. */
    final Runnable placed;

    private final Scope caller;
    private final Consumer<Grant> granted;
    private final Signal gone = new Signal();
    private Grant grant;

    Claim(String shard, Scope caller, Runnable placed, Consumer<Grant> granted) {
      this.shard = shard;
      this.caller = caller;
      this.placed = placed;
      this.granted = granted;
    }
  }

  private final Session session;
  private final Map<String, Claim> claims = new HashMap<>();
  private DriftproofException refusal;
  private boolean used;

  Claims(Session session) {
    this.session = session;
  }

  /** Says whether the session holds the shard, waits for it or is still releasing it. */
  boolean has(String shard) {
    Claim claim = claims.get(shard);
    return claim != null && (claim.grant != null || claim.caller.isActive());
  }

  /** Says whether there has been any claim since the last call. */
  boolean wasUsed() {
    boolean was = used;
    used = !claims.isEmpty();
    return was;
  }

  /** Acquires a shard. A refusal fails the claim's scope, and cancelling that leaves the queue. */
  void add(Claim claim, boolean wait) {
    if (refusal != null) {
      throw refusal;
    }
    Claim earlier = claims.putIfAbsent(claim.shard, claim);
    if (earlier != null) {
      if (!wait && has(claim.shard) && !(earlier.grant != null && earlier.grant.isEnding())) {
        throw heldHere(claim.shard);
      }
      earlier.gone.await(claim.caller, () -> add(claim, wait));
      return;
    }
    used = true;
    session.commands.acquire(claim, wait);
    claim.caller.onCancel(
        () -> {
          if (claim.grant == null && claims.get(claim.shard) == claim) {
            session.commands.withdraw(claim);
          }
        });
  }

  static DriftproofException heldHere(String shard) {
    return Errors.of(ErrorCode.BUSY, "the shard \"%s\" is held or awaited by this client", shard);
  }

  /** Gives a lease to the call that waits for it, and says whether there was one. */
  boolean meet(Grant grant) {
    Claim claim = claims.get(grant.shard());
    if (claim == null || claim.grant != null) {
      return false;
    }
    claim.grant = grant;
    boolean wanted = claim.caller.isActive();
    claim.caller.finish(() -> claim.granted.accept(grant));
    return wanted;
  }

  void ended(Grant grant) {
    Claim claim = claims.get(grant.shard());
    if (claim != null && claim.grant == grant) {
      remove(claim);
    }
  }

  void refuse(String shard, DriftproofException why) {
    if (claims.containsKey(shard)) {
      refuse(claims.get(shard), why);
    }
  }

  /** Ends a claim, unless it has a lease. One that was withdrawn needs no reason. */
  void refuse(Claim claim, DriftproofException why) {
    if (claim.grant == null) {
      remove(claim);
      claim.caller.fail(why);
    }
  }

  /** Ends every acquire that waits, and refuses later ones. */
  void refuseAll(DriftproofException why) {
    refusal = why;
    List.copyOf(claims.values()).forEach(claim -> refuse(claim, why));
  }

  private void remove(Claim claim) {
    claims.remove(claim.shard, claim);
    claim.gone.fire();
  }
}
