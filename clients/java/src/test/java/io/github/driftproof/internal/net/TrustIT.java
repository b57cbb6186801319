package io.github.driftproof.internal.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.driftproof.internal.core.Directory;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Waits;
import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class TrustIT {
  /**
   * Returns why a probe of the cluster's door fails, when it is made under this name with this CA.
   */
  private static String obstacle(String name, String caFile) throws InterruptedException {
    Access access =
        new Access(List.of(), "", caFile, false, false, "", "").resolve(System.getenv());
    var loop = new Loop();
    try {
      var names =
          new Names(loop::help, host -> new InetAddress[] {InetAddress.getLoopbackAddress()});
      var network =
          new Network(
              loop,
              access,
              new Trust(access),
              names,
              new Directory(access.addrs(), "", false, addr -> false),
              true,
              10);
      var door = new Door(network, name + ":" + Access.portOf(access.addrs().get(0)), false);
      Door.Health health = Waits.result(loop.<Door.Health>submit(Loop.DIRECT, door::probe));
      return health == Door.Health.DEAD ? door.obstacle() : "";
    } finally {
      loop.close();
    }
  }

  @Test
  void aDoorNeedsATrustedCertificateForItsName() throws InterruptedException {
    assertEquals("", obstacle("127.0.0.1", ""));
    String untrusted = obstacle("127.0.0.1", System.getenv("ANOTHER_CA"));
    assertTrue(untrusted.contains("not from a trusted CA"), untrusted);
    String misnamed = obstacle("door.invalid", "");
    assertTrue(misnamed.matches(".*TLS failed.*door.invalid.*"), misnamed);
  }
}
