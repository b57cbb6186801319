package io.github.driftproof.internal.net;

import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.v1.Error;
import io.github.driftproof.v1.RenewRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The renewals on one connection for frames. Once the door has confirmed one, it also sends notice
 * of that session's changes, which spares the session its polls. Every method needs the lock.
 */
final class FrameRenewals {
  private static final long SESSION_ENDED = -1;

  private record Call(
      Scope scope, long secret, Consumer<byte[]> answered, Consumer<RuntimeException> failed) {}

  private final FrameConnection connection;
  private final Runnable whenDone;
  private final Map<Long, Call> calls = new HashMap<>();
  private final Set<Long> confirmed = new HashSet<>();

  /** The latest version that each session was told of. */
  private final Map<Long, Long> noticed = new HashMap<>();

  private long lastId;

  /** Takes what to do whenever a renewal has ended. */
  FrameRenewals(FrameConnection connection, Runnable whenDone) {
    this.connection = connection;
    this.whenDone = whenDone;
  }

  boolean isEmpty() {
    return calls.isEmpty();
  }

  void send(
      Scope within,
      RenewRequest request,
      Consumer<byte[]> answered,
      Consumer<RuntimeException> failed) {
    long id = ++lastId;
    Scope scope = within.child();
    calls.put(id, new Call(scope, request.getSession().getSecret(), answered, failed));
    scope.onCancel(
        () -> {
          calls.remove(id);
          whenDone.run();
        });
    scope.loop().io(() -> connection.renew(id, request));
  }

  void replied(long id, byte[] update, Error error) {
    Call call = calls.get(id);
    if (call != null && error != null) {
      call.scope.finish(() -> call.failed.accept(Wire.failure(error)));
    } else if (call != null) {
      confirmed.add(call.secret);
      call.scope.finish(() -> call.answered.accept(update));
    }
  }

  void noticed(long secret, long version) {
    if (version == SESSION_ENDED) {
      confirmed.remove(secret);
      noticed.remove(secret);
    } else {
      noticed.merge(secret, version, Math::max);
    }
  }

  /** Says whether a session that has this version will be told of the next. */
  boolean willTell(long secret, long version) {
    return confirmed.contains(secret) && noticed.getOrDefault(secret, 0L) <= version;
  }

  void fail(String why) {
    List.copyOf(calls.values())
        .forEach(call -> call.scope.finish(() -> call.failed.accept(new NoAnswer(why))));
  }
}
