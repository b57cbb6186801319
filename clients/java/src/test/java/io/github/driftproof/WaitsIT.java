package io.github.driftproof;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WaitsIT {
  @Test
  void theHookHearsOfEachStoredEventOnceThoughItThrows() throws InterruptedException {
    BlockingQueue<Wait> waits = new LinkedBlockingQueue<>();
    ClientBuilder builder =
        Live.builder()
            .onWait(
                wait -> {
                  waits.add(wait);
                  throw new IllegalStateException("the hook fails");
                });
    try (Client client = builder.connect()) {
      Lease lease = client.acquire("timed");
      Producer producer = client.producer("timed-inbox");
      for (int i = 0; i < 5; i++) {
        lease.send(Message.of("a"));
        producer.send(Message.of("b"));
      }
      Map<String, Integer> heard = new HashMap<>();
      for (int events = 0; events < 10; ) {
        Wait wait = waits.take();
        assertTrue(wait.took().toNanos() > 0 && wait.took().toMinutes() < 10);
        heard.merge(wait.name(), wait.events(), Integer::sum);
        events += wait.events();
      }
      assertEquals(Map.of("timed", 5, "timed-inbox", 5), heard);
    }
  }

  @Test
  @Timeout(30)
  void anErrorFromTheHookCostsNoLease() throws Exception {
    var calls = new Semaphore(0);
    ClientBuilder broken =
        Live.builder()
            .onWait(
                wait -> {
                  calls.release();
                  throw new NoClassDefFoundError("as the test has asked");
                });
    try (Client own = broken.connect();
        Lease lease = own.acquire("broken-hook")) {
      for (int seq = 1; seq <= 3; seq++) {
        assertEquals(seq, lease.append(Message.of("scan")));
        calls.acquire();
      }
    }
  }
}
