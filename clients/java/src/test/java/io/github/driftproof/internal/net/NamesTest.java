package io.github.driftproof.internal.net;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class NamesTest {
  @Test
  void eachVisitBeginsAtTheNextAddressInWhateverOrderTheyCome() throws UnknownHostException {
    List<InetAddress> ips =
        List.of(
            InetAddress.getByName("192.0.2.1"),
            InetAddress.getByName("192.0.2.2"),
            InetAddress.getByName("::1"));
    for (int rotation = 0; rotation < 2; rotation++) {
      List<InetAddress> answer = new ArrayList<>(ips);
      var names = new Names(Runnable::run, host -> answer.toArray(InetAddress[]::new));
      for (int visit = 0; visit < 5; visit++) {
        var finder = names.nextFinder("db:7400");
        for (int connection = 0; connection < 2; connection++) {
          assertEquals(ips.get(visit % 3), finder.get().join().get(0));
        }
        Collections.swap(answer, 0, rotation);
      }
    }
  }
}
