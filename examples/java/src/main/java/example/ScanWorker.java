package example;

import io.github.driftproof.Client;
import io.github.driftproof.Cursor;
import io.github.driftproof.Lease;
import io.github.driftproof.Message;
import java.nio.file.Path;
import java.time.Duration;

/** A worker that stores each item of its shards once, in order, however it crashes or pauses. */
public final class ScanWorker {
  private ScanWorker() {}

  /** Takes the pool's name, and optionally the lease time in milliseconds. */
  public static void main(String[] arguments) throws InterruptedException {
    String leaseMs = arguments.length > 1 ? arguments[1] : "10000";
    if (arguments.length < 1 || arguments.length > 2 || !leaseMs.matches("\\d{1,9}")) {
      System.err.println("usage: java -jar worker.jar POOL [LEASE_MS]");
      System.exit(2);
    }
    // With this folder, a worker that is started after a crash gets its shards back at once.
    Path identities = Path.of(System.getProperty("user.home"), ".cache", "driftproof");
    Duration lease = Duration.ofMillis(Long.parseLong(leaseMs));
    try (Client client = Client.builder().lease(lease).identityDir(identities).connect()) {
      Runtime.getRuntime().addShutdownHook(new Thread(client::close));
      client.work(arguments[0], ScanWorker::handle).await();
    }
  }

  /** Copies a shard's source into its stream. Here the source just counts. */
  private static void handle(Lease lease) throws InterruptedException {
    // Resume from the grant, never from memory.
    long position = lease.cursor().number();
    while (!lease.awaitDraining(Duration.ofMillis(50))) {
      position++;
      long seq = lease.append(Message.of("scan " + position), Cursor.of(position));
      System.err.println("stored " + lease.name() + " token " + lease.token() + " number " + seq);
    }
  }
}
