package io.github.driftproof.internal.doors;

import io.github.driftproof.internal.core.Directory;
import io.github.driftproof.internal.core.Ranking.Ranked;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.loop.Waits;
import io.github.driftproof.internal.net.Bulletin;
import io.github.driftproof.internal.net.Door;
import io.github.driftproof.internal.net.Inquiry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Begins at the best door that a bulletin lists, unless that takes no connection, as where its
 * address is translated.
 */
final class FirstDoor {
  private final Watch watch;
  private final Scope scope;
  private final Directory directory;
  private final Set<String> reached;

  FirstDoor(Watch watch, Scope scope) {
    this.watch = watch;
    this.scope = scope;
    directory = watch.network.directory();
    reached = new HashSet<>(directory.seeds());
  }

  void choose(Inquiry inquiry, Runnable then) {
    inquiry
        .about(directory.cluster())
        .filter(unused -> directory.discovers())
        .ifPresent(this::learn);
    inquiry.unanswered().forEach(addr -> watch.ranking.eject(addr, false, Loop.now()));
    Runnable begin =
        () -> {
          ranked()
              .filter(addr -> reached.contains(addr) && !directory.cluster().isEmpty())
              .findFirst()
              .ifPresent(addr -> watch.adopt(new Door(watch.network, addr, false)));
          then.run();
        };
    Runnable tryBest =
        () -> time(ranked().limit(1).filter(addr -> !reached.contains(addr)).toList(), begin);
    time(untimed(2), () -> time(untimed(Integer.MAX_VALUE), tryBest));
  }

  private void learn(Bulletin bulletin) {
    List<String> servers = bulletin.all("server");
    Map<String, String> zones = new HashMap<>();
    for (String line : bulletin.all("zone")) {
      String[] parts = line.split(" ", 2);
      zones.put(parts[0], parts[parts.length - 1]);
    }
    directory.list(
        bulletin.all("door").stream().filter(addr -> !servers.contains(addr)).toList(),
        servers,
        zones);
  }

  private Stream<String> ranked() {
    return watch.ranking.best("", Loop.now()).stream().map(Ranked::addr);
  }

  private List<String> untimed(int most) {
    return watch.ranking.untimed("", most, Loop.now());
  }

  private void time(List<String> addrs, Runnable then) {
    Waits.forAll(
        addrs,
        (addr, done) ->
            watch.network.time(
                scope,
                addr,
                trip -> {
                  if (Double.isFinite(trip)) {
                    watch.ranking.timed(addr, trip);
                    reached.add(addr);
                  } else {
                    watch.ranking.eject(addr, false, Loop.now());
                  }
                  done.run();
                }),
        then);
  }
}
