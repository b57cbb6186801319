package io.github.driftproof.internal.net;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.InetAddress;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Test;

class NamesTest {
  @Test
  void eachVisitBeginsAtTheNextAddressOfThePreferredFamily() throws UnknownHostException {
    InetAddress[] ips = {
      InetAddress.getByName("192.0.2.1"),
      InetAddress.getByName("192.0.2.2"),
      InetAddress.getByName("::1")
    };
    var names = new Names(Runnable::run, host -> ips);
    for (int visit = 0; visit < 3; visit++) {
      var finder = names.nextFinder("db:7400");
      for (int connection = 0; connection < 2; connection++) {
        assertEquals(ips[visit % 2], finder.get().join().get(0));
      }
    }
  }
}
