package io.github.driftproof.internal.net;

import io.github.driftproof.internal.core.Directory;
import io.github.driftproof.internal.core.Ranking;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Scope;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;

/** What all connections of one client share. */
public record Network(
    Loop loop,
    Access access,
    Trust trust,
    Names names,
    Directory directory,
    boolean datagrams,
    double lease) {
  private static final int LONGEST_TRIP_MS = 400;
  private static final int TIMINGS = 3;

  public Network(
      Loop loop, Access access, Trust trust, boolean discover, boolean datagrams, double lease) {
    this(
        loop,
        access,
        trust,
        new Names(loop::help, new FreshResolver(InetAddress::getAllByName, System::nanoTime)),
        new Directory(access.addrs(), access.cluster(), discover, access::allows),
        datagrams,
        lease);
  }

  /** Measures the round trip to a door, which is infinite if it takes no connection. */
  public void time(Scope scope, String addr, DoubleConsumer then) {
    loop.when(
        names
            .find(addr)
            .thenApplyAsync(ips -> tripTo(ips, Access.portOf(addr)), loop::help)
            .orTimeout(TIMINGS * LONGEST_TRIP_MS, TimeUnit.MILLISECONDS)
            .exceptionally(failure -> Double.POSITIVE_INFINITY),
        (trip, none) -> loop.post(() -> scope.run(() -> then.accept(trip))));
  }

  /**
   * Java cannot ask the kernel for its measure, so this takes the best of a few, lest a busy
   * machine make a door seem far.
   */
  private static double tripTo(List<InetAddress> ips, int port) {
    double best = Double.POSITIVE_INFINITY;
    int timed = 0;
    int failed = 0;
    while (timed < TIMINGS && failed < ips.size() && best > Ranking.SAME_SITE) {
      try (SocketChannel channel = SocketChannel.open()) {
        Socket socket = channel.socket();
        double began = Loop.now();
        socket.connect(new InetSocketAddress(ips.get(failed), port), LONGEST_TRIP_MS);
        best = Math.min(best, Loop.now() - began);
        timed++;
      } catch (IOException unreachable) {
        failed++;
      }
    }
    return best;
  }
}
