package io.github.driftproof.internal.frames;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class FlowTest {
  private static final int FIRST = 100;

  private final Flow flow = new Flow();

  @Test
  void theCreditIsTheDoorsLatestUntilItGoesUnused() {
    assertEquals(FIRST, flow.room(FIRST, 0));
    flow.sent(150);
    assertEquals(0, flow.room(FIRST, 9));
    flow.answered(50, new Credit(0, 1000, 0, 0), 9);
    assertEquals(900, flow.room(FIRST, 20));
    flow.answered(100, new Credit(0, 1000, 0, 0), 20);
    assertEquals(1000, flow.room(FIRST, 21));
    assertEquals(FIRST, flow.room(FIRST, 22));
  }

  @Test
  void oneBatchMayAlwaysGo() {
    flow.sent(10);
    flow.answered(10, new Credit(0, 0, 0, 0), 0);
    assertEquals(1, flow.room(FIRST, 0));
  }

  @Test
  void aPauseBeginsOnceAllIsAnswered() {
    flow.sent(20);
    flow.answered(10, new Credit(0, 1000, 0, 0.25), 0);
    assertTrue(flow.awaitsAnswer() && flow.room(FIRST, 1) == 0);
    flow.answered(10, new Credit(0, 1000, 0, 0.25), 1);
    assertEquals(0, flow.room(FIRST, 1.125));
    assertEquals(0.125, flow.rest(1.125));
    assertEquals(1000, flow.room(FIRST, 1.25));
    flow.sent(10);
    assertEquals(0, flow.room(FIRST, 2));
    flow.answered(10, new Credit(0, 1000, 0, 0.001), 2);
    assertEquals(0.008, flow.afterRefusal());
  }
}
