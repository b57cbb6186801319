package io.github.driftproof.internal.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.driftproof.v1.ClusterStatus;
import io.github.driftproof.v1.Member;
import io.github.driftproof.v1.MemberStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DoorRulesTest {
  private static Ranking ranking(String zone) {
    var directory = new Directory(List.of("server:1"), "", true, addr -> true);
    directory.learn(
        ClusterStatus.newBuilder()
            .addAllGateways(List.of("a:1", "b:1"))
            .putDoorZones("b:1", "east")
            .addMembers(
                MemberStatus.newBuilder().setMember(Member.newBuilder().setDoorAddr("server:1")))
            .build());
    var ranking = new Ranking(directory, zone);
    ranking.timed("a:1", 0.001);
    ranking.timed("b:1", 0.030);
    return ranking;
  }

  private static List<String> order(Ranking ranking, double now) {
    return ranking.best("", now).stream().map(Ranking.Ranked::addr).toList();
  }

  @Test
  void theOwnZoneComesBeforeANearDoorAndGatewaysBeforeServers() {
    assertEquals(List.of("a:1", "b:1", "server:1"), order(ranking(""), 0));
    assertEquals(List.of("b:1", "a:1", "server:1"), order(ranking("east"), 0));
  }

  @Test
  void aDoorThatFailsAgainIsLeftOutForLonger() {
    Ranking ranking = ranking("");
    ranking.eject("a:1", false, 0);
    assertTrue(order(ranking, 4).contains("a:1"));
    ranking.eject("a:1", false, 4);
    assertFalse(order(ranking, 11).contains("a:1"));
    assertEquals(List.of("b:1", "server:1", "a:1"), ranking.round("", false, false, 11));
  }

  @Test
  void dialsThatHangTripleThePause() {
    var backoff = new Backoff();
    backoff.dialled(0);
    backoff.dialled(1);
    assertEquals(0.75, backoff.remaining(1, 1, Backoff.LONGEST));
    backoff.ended(1, 1.01);
    assertEquals(0, backoff.remaining(1.01, 1, Backoff.LONGEST));
  }

  @Test
  void anOutageDoesNotCountAsANarrowPath() {
    var path = new PathCheck(10);
    path.failed(0, 5);
    List<PathCheck.Verdict> verdicts =
        IntStream.range(0, 6).mapToObj(i -> path.renewed(1000 + 5 * i)).toList();
    assertEquals("[GO_ON, WARN, GO_ON, GO_ON, GO_ON, GIVE_UP]", verdicts.toString());
    path.worked();
    assertEquals(PathCheck.Verdict.GO_ON, path.renewed(2000));
  }
}
