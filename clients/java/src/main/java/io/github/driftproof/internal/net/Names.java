package io.github.driftproof.internal.net;

import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a slow name server from holding up a change of door. A lookup runs to its end whoever
 * waits, and meanwhile the last answer serves. Any thread may use this.
 */
public final class Names {
  /** A sound name server is quicker, so a door that has moved is found at the first try. */
  private static final long FRESH_WAIT_MS = 50;

  interface Resolver {
    InetAddress[] resolve(String host) throws UnknownHostException;
  }

  private final Executor helpers;
  private final Resolver resolver;
  private final Map<String, List<InetAddress>> known = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<List<InetAddress>>> lookups =
      new ConcurrentHashMap<>();

  Names(Executor helpers, Resolver resolver) {
    this.helpers = helpers;
    this.resolver = resolver;
  }

  /** Finds the host of an address. This does not block. */
  public CompletableFuture<List<InetAddress>> find(String addr) {
    String host = Access.hostOf(addr);
    List<InetAddress> last = known.get(host);
    var lookup =
        lookups.compute(
            host,
            (name, running) ->
                running == null || running.isDone()
                    ? CompletableFuture.supplyAsync(() -> resolve(name), helpers)
                    : running);
    return last == null
        ? lookup
        : lookup
            .exceptionally(failure -> last)
            .completeOnTimeout(last, FRESH_WAIT_MS, TimeUnit.MILLISECONDS);
  }

  private List<InetAddress> resolve(String host) {
    try {
      List<InetAddress> found = List.of(resolver.resolve(host));
      known.put(host, found);
      return found;
    } catch (UnknownHostException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
