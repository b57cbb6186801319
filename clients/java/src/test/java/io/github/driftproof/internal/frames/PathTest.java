package io.github.driftproof.internal.frames;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PathTest {
  private static PathWorld opened(long seed) throws Exception {
    var world = new PathWorld(seed);
    world.appendFor(0.2, 0.1);
    assertEquals(List.of(1, 1), List.of(world.openings, world.onConnection));
    world.onConnection = 0;
    world.datagrams = 0;
    return world;
  }

  @Test
  void eachSmallAppendTakesOneDatagram() throws Exception {
    PathWorld world = opened(1);
    world.appendFor(10, 0.125);
    assertEquals(List.of(80, 0, 1), List.of(world.datagrams, world.onConnection, world.openings));
  }

  @Test
  void aLateAnswerBringsOnlyProbes() throws Exception {
    PathWorld world = opened(1);
    world.storing = 1;
    world.appendFor(2, 2);
    assertEquals(List.of(5, 0), List.of(world.datagrams, world.onConnection));
  }

  @Test
  void distanceBringsNoProbe() throws Exception {
    var world = new PathWorld(1);
    world.oneWay = 0.3;
    world.appendFor(20, 1);
    assertEquals(List.of(1 + 19, 1), List.of(world.datagrams, world.onConnection));
  }

  @Test
  void aLostAppendOrAnswerTakesTheConnectionSoon() throws Exception {
    for (int lost = 0; lost < 2; lost++) {
      PathWorld world = opened(1);
      world.losesAfter = lost;
      world.appendFor(0.5, 0.5);
      assertEquals(1, world.onConnection);
      assertTrue(world.longestWait < 0.08, "it waited for " + world.longestWait);
    }
  }

  @Test
  void aDoorThatOnlyAnswersProbesIsGivenUp() throws Exception {
    PathWorld world = opened(1);
    world.storing = 100;
    world.appendFor(1.3, 1.3);
    assertEquals(1, world.onConnection);
  }

  @Test
  void blockedDatagramsCostOneWaitAndFewOpenings() throws Exception {
    PathWorld world = opened(1);
    world.loss = 1;
    world.appendFor(600, 0.5);
    assertTrue(world.longestWait < 0.32, "it waited for " + world.longestWait);
    assertTrue(world.datagrams < 20, world.datagrams + " datagrams");
    world.loss = 0;
    world.appendFor(122, 0.5);
    world.onConnection = 0;
    world.appendFor(10, 0.5);
    assertEquals(0, world.onConnection);
  }

  @Test
  void aNewPassOrALongRestBringsANewPath() throws Exception {
    PathWorld world = opened(1);
    world.appendFor(55, 55);
    world.appendFor(5, 1);
    assertEquals(List.of(2, 1), List.of(world.openings, world.onConnection));
    world.givePass();
    world.appendFor(5, 1);
    assertEquals(List.of(3, 2), List.of(world.openings, world.onConnection));
  }

  @Test
  void aClientThatMixesSizesSendsLittleTwice() throws Exception {
    PathWorld world = opened(1);
    for (int i = 0; i < 1000; i++) {
      world.append(1, 200);
      world.append(1, 5000);
      world.pass(0.01);
    }
    assertTrue(world.datagrams <= 10, world.datagrams + " datagrams");
  }

  /** The world checks the order, the slots and the sizes. */
  @Test
  void everyAppendIsAnsweredOnceThroughAnyTrouble() throws Exception {
    int datagrams = 0;
    for (int seed = 0; seed < 60; seed++) {
      var random = new Random(seed);
      var world = new PathWorld(seed);
      world.loss = random.nextInt(3) * random.nextDouble(0.1);
      world.jitter = random.nextInt(2) * random.nextDouble(0.05);
      world.garbling = random.nextInt(2) * random.nextDouble(0.5);
      world.copying = 0.1;
      for (int step = 0; step < 400; step++) {
        int batches = 1 + random.nextInt(random.nextInt(8) == 0 ? 35 : 2);
        world.append(batches, random.nextInt(random.nextInt(20) == 0 ? 1300 : 100));
        world.pass(random.nextDouble(random.nextBoolean() ? 0.002 : 0.3));
      }
      world.pass(10);
      world.assertAllAnswered();
      datagrams += world.datagrams;
    }
    assertTrue(datagrams > 3000, datagrams + " datagrams");
  }
}
