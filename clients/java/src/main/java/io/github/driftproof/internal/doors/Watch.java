package io.github.driftproof.internal.doors;

import io.github.driftproof.internal.core.Backoff;
import io.github.driftproof.internal.core.Patience;
import io.github.driftproof.internal.core.Pauses;
import io.github.driftproof.internal.core.Ranking;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import io.github.driftproof.internal.loop.Signal;
import io.github.driftproof.internal.net.Door;
import io.github.driftproof.internal.net.Network;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** Knows which door the client is at, and moves it to another. */
final class Watch {
  /** After a move, clients spread their further handshakes over this time. */
  private static final double LEISURE = 5;

  final Network network;
  final double lease;
  final Ranking ranking;
  final Patience patience;
  final Backoff backoff = new Backoff();
  final Standby standby = new Standby(this);

  /** Why the last door that was tried is of no use. */
  String obstacle = "none has answered";

  private final Signal moved = new Signal();
  private Visit visit;

  Watch(Network network, double lease) {
    this.network = network;
    this.lease = lease;
    ranking = new Ranking(network.directory(), network.access().zone());
    patience = new Patience(lease);
  }

  /** Gives the door to call. If it is dead, that waits for another. */
  void atDoor(Scope scope, Consumer<Visit> then) {
    if (visit == null) {
      List<String> seeds = network.directory().seeds();
      adopt(new Door(network, seeds.get(ThreadLocalRandom.current().nextInt(seeds.size())), false));
    }
    if (visit.isDead()) {
      moved.await(scope, () -> atDoor(scope, then));
    } else {
      then.accept(visit);
    }
  }

  boolean isAt(Door door) {
    return visit != null && visit.door() == door;
  }

  void adopt(Door door) {
    Visit old = visit;
    visit = new Visit(this, door);
    standby.forget(door);
    door.settleAfter(Pauses.between(0, Math.min(LEISURE, lease / 3)));
    if (old != null) {
      Loop.LOG.log(
          Level.DEBUG, () -> "moved from the door " + old.door().addr() + " to " + door.addr());
      old.end();
      visit.choice.keepStandbyAfter(Pauses.between(0, LEISURE));
    }
    moved.fire();
  }

  /** Probes a door that may need a handshake first. */
  static void greet(Scope scope, Door door, Consumer<Door.Health> then) {
    final double handshakeLimit = 10;
    Scope greeting = scope.child();
    greeting.after(handshakeLimit, () -> greeting.finish(() -> then.accept(Door.Health.DEAD)));
    door.probe(greeting, health -> greeting.finish(() -> then.accept(health)));
  }
}
