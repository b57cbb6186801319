package io.github.driftproof;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;

/** The base of the tests that need the cluster which java_test.go starts. */
@Timeout(120)
abstract class Live {
  Client client;

  static ClientBuilder builder() {
    return Client.builder().lease(Duration.ofMinutes(10));
  }

  @BeforeEach
  void connect() throws InterruptedException {
    client = builder().connect();
  }

  @AfterEach
  void close() {
    client.close();
  }

  static String assertFails(ErrorCode code, Executable call) {
    DriftproofException failure = assertThrows(DriftproofException.class, call);
    assertEquals(code, failure.code(), failure.getMessage());
    return failure.getMessage();
  }

  List<String> texts(String shard, ReadOptions options) {
    return client.read(shard, options).stream().map(Event::text).toList();
  }

  void awaitWaiters(String shard, int waiters) throws InterruptedException {
    while (client.describe(shard).waiters() != waiters) {
      Thread.sleep(5);
    }
  }
}
