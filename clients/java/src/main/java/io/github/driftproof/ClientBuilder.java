package io.github.driftproof;

import io.github.driftproof.internal.core.Checks;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.core.Given;
import io.github.driftproof.internal.core.SleepAwareClock;
import io.github.driftproof.internal.doors.Doors;
import io.github.driftproof.internal.identity.Identity;
import io.github.driftproof.internal.identity.Takeover;
import io.github.driftproof.internal.loop.Loop;
import io.github.driftproof.internal.loop.Waits;
import io.github.driftproof.internal.net.Access;
import io.github.driftproof.internal.net.Network;
import io.github.driftproof.internal.net.Trust;
import io.github.driftproof.internal.session.Setup;
import io.github.driftproof.internal.session.Unreported;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Sets up a {@link Client}, for one thread. What is left out comes from the same environment
 * variables as for the driftproof command.
 */
public final class ClientBuilder {
  private static final int WINDOWS_TICK_MS = 16;

  private Map<String, String> env = System.getenv();
  private List<String> addresses = List.of();
  private String key = "";
  private String caFile = "";
  private boolean tls;
  private boolean allowCleartextKey;
  private String cluster = "";
  private String zone = "";
  private boolean discover = true;
  private boolean datagrams = true;
  private Duration lease = Duration.ofSeconds(10);
  private Duration connectTimeout = Duration.ofSeconds(30);
  private String worker = "";
  private String identityDir = "";
  private ThreadFactory handlerThreads;
  private LongSupplier clock;
  private Consumer<Wait> onWait;

  ClientBuilder() {}

  /**
   * Names doors as host:port. With TLS, give three or more. The default is DRIFTPROOF_ADDR, or
   * 127.0.0.1:7400.
   */
  public ClientBuilder addresses(String... doors) {
    addresses = Given.withNoKey("addresses", List.of(doors));
    return this;
  }

  /** Sets the API key's secret. The default comes from DRIFTPROOF_KEY_FILE or DRIFTPROOF_KEY. */
  public ClientBuilder key(String secret) {
    key = Given.trim(Objects.requireNonNull(secret, "secret"));
    return this;
  }

  /** Turns on TLS, with the CAs in this PEM file. The default is DRIFTPROOF_CA. */
  public ClientBuilder caFile(Path file) {
    caFile = Given.withNoKey("caFile", file.toString());
    return this;
  }

  /**
   * Turns on TLS with the CAs of the system and of the JVM's trust store, as does DRIFTPROOF_TLS.
   */
  public ClientBuilder tls() {
    tls = true;
    return this;
  }

  /**
   * Lets the key leave loopback without TLS. It is off because whoever sees the traffic then has
   * the key. Turn it on for a network that is encrypted in another way. See
   * journal/client-trust.md.
   */
  public ClientBuilder allowCleartextKey() {
    allowCleartextKey = true;
    return this;
  }

  /**
   * Sets the id that the cluster must have. The default is DRIFTPROOF_EXPECT_CLUSTER, or else the
   * one that the key was made for, or else that of the cluster to which most of the addresses
   * belong.
   */
  public ClientBuilder cluster(String id) {
    cluster = Given.withNoKey("cluster", Given.trim(Objects.requireNonNull(id, "id")));
    return this;
  }

  /**
   * Names the zone whose doors it prefers. The default is DRIFTPROOF_ZONE. With none, it prefers
   * the nearest.
   */
  public ClientBuilder zone(String name) {
    zone = Given.withNoKey("zone", Objects.requireNonNull(name, "name"));
    return this;
  }

  /**
   * With false, keeps the client on the given addresses, as it must be behind a load balancer or a
   * tunnel.
   */
  public ClientBuilder discover(boolean others) {
    discover = others;
    return this;
  }

  /**
   * With false, the client sends nothing over UDP. Small appends then cost a door more. The client
   * finds out by itself whether UDP is blocked.
   */
  public ClientBuilder datagrams(boolean used) {
    datagrams = used;
    return this;
  }

  /**
   * Sets how long a session lasts without a renewal, from a second to an hour. The default is 10 s.
   */
  public ClientBuilder lease(Duration time) {
    if (time.compareTo(Duration.ofSeconds(1)) < 0 || time.compareTo(Duration.ofHours(1)) > 0) {
      throw Errors.invalid("a lease lasts from a second to an hour, and not %s", time);
    }
    lease = time;
    return this;
  }

  /**
   * Sets the time after which connecting fails with {@link ErrorCode#UNAVAILABLE}. The default is
   * 30 s.
   */
  public ClientBuilder connectTimeout(Duration time) {
    if (time.isNegative() || time.isZero()) {
      throw Errors.invalid("the time to connect must be positive, and is %s", time);
    }
    connectTimeout = time;
    return this;
  }

  /** Sets a label for people. The default is the host's name and the process id. */
  public ClientBuilder worker(String label) {
    Checks.name(Given.withNoKey("worker", label), "worker's label");
    worker = label;
    return this;
  }

  /**
   * Names a local folder on Linux in which the client notes its sessions. If the process crashes,
   * the next Java client with that folder ends them at once. The default is
   * DRIFTPROOF_IDENTITY_DIR. It is off because only you know a folder that outlasts the process.
   * Turn it on unless unfenced work goes on after its death. See journal/takeover.md.
   */
  public ClientBuilder identityDir(Path folder) {
    identityDir = Given.withNoKey("identityDir", folder.toString());
    return this;
  }

  /**
   * Sets what makes the thread of each handler, such as virtual threads from Java 21 on. The
   * default makes daemon threads.
   */
  public ClientBuilder handlerThreads(ThreadFactory factory) {
    handlerThreads = Objects.requireNonNull(factory, "factory");
    return this;
  }

  /**
   * Sets what is told how long each batch of appended or published events took to be stored. It
   * runs on the thread that completes futures, and misses some waits if it holds that up for long.
   */
  public ClientBuilder onWait(Consumer<Wait> hook) {
    onWait = Objects.requireNonNull(hook, "hook");
    return this;
  }

  /** Replaces the environment from which the defaults come. An empty one gives none. */
  public ClientBuilder environment(Map<String, String> variables) {
    env = Map.copyOf(variables);
    return this;
  }

  /** Replaces the clock by which leases are timed, in nanoseconds. It is only for tests. */
  public ClientBuilder clock(LongSupplier nanos) {
    clock = Objects.requireNonNull(nanos, "nanos");
    return this;
  }

  /** Finds the cluster, checks the key and returns the client. */
  public Client connect() throws InterruptedException {
    Map<String, String> variables = Given.variables(env);
    Access access =
        new Access(addresses, key, caFile, tls, allowCleartextKey, cluster, zone)
            .resolve(variables);
    var trust = new Trust(access);
    String label = worker.isEmpty() ? hostName() + ":" + ProcessHandle.current().pid() : worker;
    double seconds = lease.toMillis() / 1e3;
    var loop = new Loop();
    var identity = new Identity(loop::help);
    try {
      if (handlerThreads != null) {
        loop.startApart();
      }
      var doors = new Doors(new Network(loop, access, trust, discover, datagrams, seconds));
      double limit = TimeUnit.MILLISECONDS.convert(connectTimeout) / 1e3;
      Waits.resultOrCancel(
          loop.submit(
              Loop.DIRECT, (scope, done) -> doors.connect(scope, limit, () -> done.accept(doors))));
      String dir = identityDir.isEmpty() ? variables.get("DRIFTPROOF_IDENTITY_DIR") : identityDir;
      if (!dir.isEmpty() && identity.create(Path.of(dir), doors.cluster())) {
        Takeover.start(doors, identity);
      }
      return new Client(
          new Setup(
              doors,
              seconds,
              label,
              clock == null ? defaultClock() : clock,
              identity,
              new Unreported(),
              onWait),
          handlerThreads == null ? Loop.daemons("driftproof-handler") : handlerThreads);
    } catch (InterruptedException | RuntimeException failure) {
      loop.close();
      identity.close();
      throw failure;
    }
  }

  private static LongSupplier defaultClock() {
    int tick = System.getProperty("os.name", "").startsWith("Windows") ? WINDOWS_TICK_MS : 1;
    return new SleepAwareClock(System::nanoTime, System::currentTimeMillis, tick);
  }

  private static String hostName() {
    try {
      // The portable way may wait for a name server.
      Path file = Path.of("/proc/sys/kernel/hostname");
      return Files.isReadable(file)
          ? Files.readAllLines(file).get(0)
          : InetAddress.getLocalHost().getHostName();
    } catch (IOException unknown) {
      return "localhost";
    }
  }
}
