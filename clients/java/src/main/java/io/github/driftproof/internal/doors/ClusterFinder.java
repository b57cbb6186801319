package io.github.driftproof.internal.doors;

import io.github.driftproof.ErrorCode;
import io.github.driftproof.internal.core.Directory;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.loop.Waits;
import io.github.driftproof.internal.net.Door;
import io.github.driftproof.internal.net.NoAnswer;
import io.github.driftproof.internal.net.Rpc;
import io.github.driftproof.v1.ClusterStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the cluster that the given addresses mean. Another cluster may have taken one of them, so
 * most must agree.
 */
final class ClusterFinder {
  private static final double LIMIT = 10;

  private final Watch watch;
  private final Directory directory;
  private final Scope scope;
  private final Runnable then;

  /** The given addresses that each cluster has, or says that it has. */
  private final Map<String, Set<String>> owned = new TreeMap<>();

  private RuntimeException refusal;
  private boolean heardServer;

  /** Takes what to run at the end. The directory then has the id, if enough doors have answered. */
  ClusterFinder(Watch watch, Scope within, Runnable then) {
    this.watch = watch;
    this.then = then;
    directory = watch.network.directory();
    scope = within.child();
  }

  void start() {
    List<String> addrs = new ArrayList<>(directory.seeds());
    Collections.shuffle(addrs);
    Runnable end = () -> scope.finish(this::conclude);
    scope.after(LIMIT, end);
    Waits.forAll(addrs, this::poll, end);
  }

  private void poll(String addr, Runnable done) {
    var door = new Door(watch.network, addr, false);
    scope.onCancel(
        () -> {
          if (!watch.isAt(door)) {
            door.leave();
          }
        });
    door.ask(
        scope,
        Rpc.STATUS,
        Doors.LIST,
        reply -> {
          count(door, Rpc.STATUS.parse(reply));
          done.run();
        },
        failure -> {
          if (failure instanceof NoAnswer) {
            watch.obstacle = door.obstacle();
          } else if (refusal == null) {
            refusal = failure;
          }
          done.run();
        });
  }

  private void count(Door door, ClusterStatus status) {
    List<String> servers = Directory.serversIn(status);
    heardServer |= servers.contains(door.addr());
    Set<String> addrs = owned.computeIfAbsent(status.getCluster(), unused -> new TreeSet<>());
    addrs.add(door.addr());
    addrs.addAll(servers);
    addrs.addAll(status.getGatewaysList());
    addrs.retainAll(directory.seeds());
    if (2 * addrs.size() > directory.seeds().size()) {
      directory.identify(status.getCluster());
      watch.adopt(door);
      scope.finish(then);
    }
  }

  private void conclude() {
    if (owned.size() == 1 && refusal == null) {
      String cluster = owned.keySet().iterator().next();
      // A server that knows few of the addresses is probably a stranger, unless TLS proves who it
      // is.
      if (2 * owned.get(cluster).size() == directory.seeds().size()
          || watch.network.access().tls()
          || !heardServer) {
        directory.identify(cluster);
      }
    }
    if (directory.cluster().isEmpty() && !owned.isEmpty()) {
      throw Errors.of(
          ErrorCode.WRONG_CLUSTER,
          "set DRIFTPROOF_EXPECT_CLUSTER, since the addresses lead to %s",
          owned);
    }
    if (refusal != null) {
      throw refusal;
    }
    then.run();
  }
}
