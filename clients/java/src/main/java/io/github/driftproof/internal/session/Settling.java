package io.github.driftproof.internal.session;

import io.github.driftproof.internal.core.Outbox;
import io.github.driftproof.internal.core.Pauses;
import io.github.driftproof.internal.doors.Doors;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.loop.Signal;
import io.github.driftproof.internal.net.NoAnswer;
import io.github.driftproof.internal.net.Rpc;
import io.github.driftproof.v1.SettleRequest;
import io.github.driftproof.v1.SettleResponse;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Learns what became of the appends that were pending when their leases were lost. Under one token
 * a number is bound to one batch, so a batch is stored exactly if it lies below the token's end.
 */
final class Settling {
  private static final double PAUSE = 0.025;

  /** The epoch in which the session was opened. */
  long epoch;

  private final Doors doors;
  private final Set<Outbox> outboxes = new LinkedHashSet<>();
  private final Pauses pauses = new Pauses();
  private final Signal settled = new Signal();
  private Scope scope;

  Settling(Doors doors) {
    this.doors = doors;
  }

  boolean isPending() {
    return scope != null;
  }

  void await(Scope within, Runnable then) {
    if (isPending()) {
      settled.await(within, then);
    } else {
      then.run();
    }
  }

  void add(Outbox outbox) {
    outboxes.add(outbox);
    if (scope == null) {
      // It outlasts the session.
      scope = doors.loop().root().child(refusal -> giveUp());
      scope.soon(this::ask);
    }
  }

  void giveUp() {
    outboxes.forEach(Outbox::giveUp);
    outboxes.clear();
    end();
  }

  private void end() {
    if (scope != null) {
      scope.cancel();
      scope = null;
      settled.fire();
    }
  }

  private void ask() {
    List<Outbox> asked = outboxes.stream().limit(Rpc.MAX_SHARDS).toList();
    // Their storage set may have stopped, so those that were left out go first next time.
    asked.forEach(outboxes::remove);
    outboxes.addAll(asked);
    var request = SettleRequest.newBuilder();
    asked.forEach(outbox -> request.addLeases(outbox.lease()).addEpochs(epoch));
    Consumer<byte[]> answered = reply -> take(asked, Rpc.SETTLE.parse(reply));
    Consumer<NoAnswer> unanswered = silence -> scope.after(pauses.next(), this::ask);
    doors.atDoor(
        scope,
        visit -> doors.ask(scope, visit, Rpc.SETTLE, request.build(), 0, answered, unanswered));
  }

  private void take(List<Outbox> asked, SettleResponse reply) {
    for (int i = 0; i < asked.size(); i++) {
      if (reply.getSettlements(i).getEnded()) {
        outboxes.remove(asked.get(i));
        asked.get(i).settle(reply.getSettlements(i));
      }
    }
    pauses.reset();
    if (outboxes.isEmpty()) {
      end();
    } else {
      scope.after(PAUSE, this::ask);
    }
  }
}
