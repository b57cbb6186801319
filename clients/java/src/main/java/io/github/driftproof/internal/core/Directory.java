package io.github.driftproof.internal.core;

import io.github.driftproof.v1.ClusterStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a client knows of its cluster: the id, the version and the doors. */
public final class Directory {
  /** A load balancer may lead to a stranger now and then. */
  private static final double REPLACED_AFTER = 5;

  /** A client that reaches a door learns of revocations more often than this. */
  private static final double UNHEARD_FOR = 30;

  private final List<String> seeds;
  private final Predicate<String> discoverable;

  /** The addresses at which another cluster last answered. */
  private final Set<String> strangers = new HashSet<>();

  /** Since when only strangers have answered. */
  private double estrangedAt = Double.POSITIVE_INFINITY;

  private Set<String> gateways = Set.of();
  private Set<String> servers = Set.of();
  private Map<String, String> zones = Map.of();
  private final boolean discovers;
  private volatile String cluster;
  private volatile int version;
  private String founding = "";
  private volatile double heardAt = Double.POSITIVE_INFINITY;

  /**
   * Takes the given addresses, the expected id if any, and a test of which other doors the client
   * may use.
   */
  public Directory(
      List<String> seeds, String cluster, boolean discovers, Predicate<String> discoverable) {
    this.seeds = seeds;
    this.cluster = cluster;
    this.discovers = discovers;
    this.discoverable = discoverable;
  }

  public static List<String> serversIn(ClusterStatus status) {
    return status.getMembersList().stream().map(each -> each.getMember().getDoorAddr()).toList();
  }

  public void learn(ClusterStatus status) {
    version = Math.max(version, status.getClusterVersion());
    list(status.getGatewaysList(), serversIn(status), status.getDoorZonesMap());
  }

  public void list(List<String> doors, List<String> serverDoors, Map<String, String> doorZones) {
    gateways = usable(doors);
    servers = usable(serverDoors);
    zones = doorZones;
  }

  private Set<String> usable(List<String> addrs) {
    return addrs.stream()
        .filter(addr -> seeds.contains(addr) || (discovers && discoverable.test(addr)))
        .collect(Collectors.toSet());
  }

  public String cluster() {
    return cluster;
  }

  public void identify(String id) {
    cluster = id;
  }

  /** Returns what tells the cluster from one that is founded again under its id. */
  public String founding() {
    return founding;
  }

  public void noteFounding(String latest) {
    founding = latest;
  }

  public int version() {
    return version;
  }

  public boolean discovers() {
    return discovers;
  }

  public List<String> seeds() {
    return seeds;
  }

  public Set<String> servers() {
    return servers;
  }

  Set<String> gateways() {
    return gateways;
  }

  String zoneOf(String addr) {
    return zones.get(addr);
  }

  Set<String> all() {
    Set<String> all = new HashSet<>(seeds);
    all.addAll(gateways);
    all.addAll(servers);
    return all;
  }

  /** Returns the doors that clients should spread over. */
  Collection<String> listed() {
    if (!gateways.isEmpty()) {
      return gateways;
    }
    return discovers && !servers.isEmpty() ? servers : seeds;
  }

  /**
   * Any other address may lead to another door each time. Gateways may all advertise their load
   * balancer's, so theirs count only if the client has found others to try.
   */
  public boolean namesANode(String addr) {
    return servers.contains(addr) || (discovers && gateways.size() > 1 && gateways.contains(addr));
  }

  /** Notes that the client knows of all revocations up to now. */
  public void noteHeard(double now) {
    heardAt = now;
  }

  /** Says whether the client may have missed a revocation. This needs no lock. */
  public boolean mayHaveMissedNews(double now) {
    return now - heardAt >= UNHEARD_FOR;
  }

  /**
   * Returns whom to ask what is revoked before the key goes to an address. Servers are seldom
   * revoked, but a client may reach only gateways.
   */
  public List<String> doorsToAskAgain(String addr) {
    List<String> others = new ArrayList<>(all());
    others.remove(addr);
    Collections.shuffle(others);
    List<String> first = others.stream().filter(servers::contains).limit(2).toList();
    others.sort(Comparator.comparing(servers::contains));
    return Stream.concat(first.stream(), others.stream()).distinct().limit(3).toList();
  }

  public void noteOwn(String addr) {
    forgetStranger(addr);
    estrangedAt = Double.POSITIVE_INFINITY;
  }

  /**
   * Notes that another cluster has answered at an address, and says whether to give up on the
   * client's own.
   */
  public boolean noteStranger(String addr, double now) {
    strangers.add(addr);
    if (version == 0) {
      // It has never reached its own.
      return strangers.containsAll(all());
    }
    estrangedAt = Math.min(estrangedAt, now);
    Collection<String> asked = discovers && !servers.isEmpty() ? servers : seeds;
    return 2 * asked.stream().filter(strangers::contains).count() > asked.size()
        && now - estrangedAt >= REPLACED_AFTER;
  }

  public void forgetStranger(String addr) {
    strangers.remove(addr);
  }
}
