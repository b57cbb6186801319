package io.github.driftproof.internal.core;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Orders a cluster's doors for one client, by the rules of the Go client. See
 * journal/standby-connections.md.
 */
public final class Ranking {
  /** A door is far if its round trip is over twice the nearest one's, and this much more. */
  public static final double SAME_SITE = 0.001;

  private static final double FIRST_EJECTION = 4;
  private static final double LONGEST_EJECTION = 60;
  private static final double FULL_FOR = 300;
  private static final int GATEWAYS_IN_A_ROUND = 3;

  /** A door and what speaks against it, with the weightiest reason first. */
  public record Ranked(
      String addr, boolean unknown, boolean unlisted, boolean outOfZone, boolean far) {
    /** Returns a number that is lower for a better door. */
    public int tier() {
      return (unknown ? 8 : 0) + (unlisted ? 4 : 0) + (outOfZone ? 2 : 0) + (far ? 1 : 0);
    }
  }

  private static final class History {
    /** This orders the doors of a tier. */
    double draw = Pauses.between(0, 1);

    double trip;
    double ejection;
    double ejectedTo = -LONGEST_EJECTION;
  }

  private final Directory directory;
  private final String zone;
  private final Map<String, History> histories = new HashMap<>();

  public Ranking(Directory directory, String zone) {
    this.directory = directory;
    this.zone = zone;
  }

  private History of(String addr) {
    return histories.computeIfAbsent(addr, unused -> new History());
  }

  /** Puts a door last for a while, and for twice as long each time that it fails again. */
  public void eject(String addr, boolean forLong, double now) {
    History history = of(addr);
    if (forLong) {
      history.ejection = LONGEST_EJECTION;
    } else if (now - history.ejectedTo >= LONGEST_EJECTION) {
      history.ejection = FIRST_EJECTION;
    } else if (now >= history.ejectedTo) {
      history.ejection = Math.min(2 * history.ejection, LONGEST_EJECTION);
    }
    history.ejectedTo = now + history.ejection;
  }

  /**
   * Puts a door that has no room last for minutes, since all of its other clients would keep asking
   * too.
   */
  public void noteFull(String addr, double now) {
    of(addr).ejectedTo = now + FULL_FOR;
  }

  /** Returns the client's own door and those that are not ejected, best first. */
  public List<Ranked> best(String own, double now) {
    List<String> addrs =
        directory.all().stream()
            .filter(addr -> addr.equals(own) || now >= of(addr).ejectedTo)
            .toList();
    double nearest =
        addrs.stream()
            .filter(directory.listed()::contains)
            .mapToDouble(addr -> of(addr).trip)
            .min()
            .orElse(0);
    return addrs.stream()
        .map(addr -> rank(addr, nearest))
        .sorted(
            Comparator.comparingInt(Ranked::tier).thenComparingDouble(door -> of(door.addr).draw))
        .toList();
  }

  private Ranked rank(String addr, double nearest) {
    boolean unlisted = !directory.listed().contains(addr);
    boolean away = zone.isEmpty() || !zone.equals(directory.zoneOf(addr));
    boolean far = away && of(addr).trip > 2 * nearest + SAME_SITE;
    return new Ranked(addr, unlisted && !directory.servers().contains(addr), unlisted, away, far);
  }

  /**
   * Ranks the first door that answered above its equals, if they were all given and so had the same
   * chance.
   */
  public void settleFor(String own, double now) {
    List<Ranked> doors = best(own, now);
    int tier =
        doors.stream()
            .filter(door -> door.addr.equals(own))
            .mapToInt(Ranked::tier)
            .findAny()
            .orElse(-1);
    List<String> equals =
        doors.stream().filter(door -> door.tier() == tier).map(Ranked::addr).toList();
    if (!equals.isEmpty() && directory.seeds().containsAll(equals)) {
      History first = of(equals.get(0));
      double draw = first.draw;
      first.draw = of(own).draw;
      of(own).draw = draw;
    }
  }

  /**
   * Lists which of the best so many doors to time. None is, once the two best have been. One that
   * is not timed counts as near.
   */
  public List<String> untimed(String own, int most, double now) {
    histories.keySet().retainAll(directory.all());
    List<Ranked> listed = best(own, now).stream().filter(door -> !door.unlisted).toList();
    Predicate<Ranked> due = door -> door.outOfZone && of(door.addr).trip == 0;
    if (!directory.discovers() || listed.size() < 2 || listed.stream().limit(2).noneMatch(due)) {
      return List.of();
    }
    return listed.stream().limit(most).filter(due).map(Ranked::addr).toList();
  }

  public void timed(String addr, double trip) {
    of(addr).trip = trip;
  }

  /**
   * Lists the addresses to try after a door has failed. Gateways fail in groups, and their list is
   * from before the failure. So after one of them come the servers, most of which are up whenever
   * the cluster works. If the door is cut off from the leader, its zone comes last.
   */
  public List<String> round(String leaving, boolean hurried, boolean cutOff, double now) {
    Comparator<String> zoneLast =
        Comparator.comparing(
            addr -> cutOff && Objects.equals(directory.zoneOf(addr), directory.zoneOf(leaving)));
    Stream<String> ejected =
        directory.all().stream()
            .filter(addr -> now < of(addr).ejectedTo)
            .sorted(Comparator.comparingDouble(addr -> of(addr).ejectedTo - of(addr).ejection));
    List<String> addrs =
        Stream.concat(best("", now).stream().map(Ranked::addr), ejected)
            .filter(addr -> !addr.equals(leaving))
            .sorted(zoneLast)
            .toList();
    Collection<String> servers =
        directory.servers().isEmpty() ? directory.seeds() : directory.servers();
    List<String> round = new ArrayList<>();
    addrs.stream()
        .filter(addr -> !servers.contains(addr))
        .limit(hurried ? 1 : GATEWAYS_IN_A_ROUND)
        .forEach(round::add);
    int first = !round.isEmpty() && directory.gateways().contains(round.get(0)) ? 1 : 0;
    round.addAll(first, addrs.stream().filter(servers::contains).toList());
    round.sort(zoneLast);
    return round;
  }
}
