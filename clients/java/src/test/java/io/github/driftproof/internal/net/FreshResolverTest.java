package io.github.driftproof.internal.net;

import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class FreshResolverTest {
  /** The JVM's cache gives the same object each time. */
  @Test
  void anAnswerIsKeptForOnlyOneSecond() throws UnknownHostException {
    var nanos = new AtomicLong();
    var resolver = new FreshResolver(InetAddress::getAllByName, nanos::get);
    InetAddress first = resolver.resolve("localhost")[0];
    assertSame(first, resolver.resolve("localhost")[0]);
    nanos.set(1_000_000_000);
    assertNotSame(first, resolver.resolve("localhost")[0]);
  }

  @Test
  void theGivenSpellingServesIfNoOtherIsKnown() throws UnknownHostException {
    InetAddress[] ips = {InetAddress.getLoopbackAddress()};
    Names.Resolver exact =
        host -> {
          if (!host.equals("db.test")) {
            throw new UnknownHostException(host);
          }
          return ips;
        };
    assertSame(ips, new FreshResolver(exact, () -> 1_000_000_000).resolve("db.test"));
  }
}
