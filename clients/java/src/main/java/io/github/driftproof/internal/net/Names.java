package io.github.driftproof.internal.net;

import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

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

  /** For each door, the addresses that have had a turn, with the latest last. */
  private final Map<String, List<InetAddress>> turns = new HashMap<>();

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

  /**
   * Returns {@link #find} for all the connections of one visit to a door. Each visit begins at the
   * address that has waited longest for its turn, in whatever order the name server answers. The
   * kernel of a hung process still takes connections, so the first address would win every time.
   */
  Supplier<CompletableFuture<List<InetAddress>>> nextFinder(String addr) {
    var first = new AtomicReference<InetAddress>();
    return () -> find(addr).thenApply(ips -> inTurn(addr, ips, first));
  }

  /** Does the same for a question that is no visit, and leaves the visits' turns alone. */
  CompletableFuture<List<InetAddress>> findInTurn(String addr) {
    return find(addr).thenApply(ips -> inTurn("asking " + addr, ips, new AtomicReference<>()));
  }

  private synchronized List<InetAddress> inTurn(
      String addr, List<InetAddress> ips, AtomicReference<InetAddress> first) {
    List<InetAddress> order = new ArrayList<>(ips);
    if (!order.contains(first.get())) {
      List<InetAddress> had = turns.computeIfAbsent(addr, unused -> new ArrayList<>());
      first.set(Collections.min(ips, Comparator.comparingInt(had::indexOf)));
      had.removeIf(ip -> ip.equals(first.get()) || !ips.contains(ip));
      had.add(first.get());
    }
    Collections.rotate(order, -order.indexOf(first.get()));
    return order;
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
