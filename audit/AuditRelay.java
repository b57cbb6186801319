import io.github.driftproof.Block;
import io.github.driftproof.Client;
import io.github.driftproof.DriftproofException;
import io.github.driftproof.ErrorCode;
import io.github.driftproof.Event;
import io.github.driftproof.FeedOptions;
import io.github.driftproof.FeedPage;
import io.github.driftproof.Holding;
import io.github.driftproof.Item;
import io.github.driftproof.Message;
import io.github.driftproof.Producer;
import io.github.driftproof.ReadOptions;
import io.github.driftproof.Worker;
import java.io.IOException;
import java.util.Collection;
import java.util.List;

/** Does as worker_relay.go does, with what release 0.6.0 has, and also reads the pool's streams. */
public final class AuditRelay {
  static final String[] RELAYS = AuditWorker.setting("relays").split(",");

  private final AuditWorker worker;
  private final Client client;

  AuditRelay(AuditWorker worker, Client client) {
    this.worker = worker;
    this.client = client;
  }

  /** Takes its settings from system properties. */
  public static void main(String[] arguments) throws IOException {
    AuditWorker.run((worker, client) -> new AuditRelay(worker, client).run());
  }

  void run() throws InterruptedException {
    endlessly(() -> publish(RELAYS[0], !Boolean.getBoolean("audit.earlier")));
    endlessly(() -> publish(RELAYS[1], false));
    endlessly(this::readEnd);
    endlessly(this::followFeed);
    Worker copier =
        copy(RELAYS[0], block -> block.readInbox(RELAYS[0], e -> copyOf(block, e, e.seq())));
    worker.mayGiveUp(copier::await);
  }

  private void endlessly(Holding.Task<RuntimeException> task) {
    Runnable loop =
        () -> {
          try {
            while (!worker.stop.isDone()) {
              task.run();
            }
          } catch (InterruptedException | RuntimeException failure) {
            worker.record(
                "probe", "Check", "worker-errors", "Note", worker.stop.isDone() ? "" : failure);
          }
        };
    var thread = new Thread(loop);
    thread.setDaemon(true);
    thread.start();
  }

  /** Reads a block's partition. */
  interface Reader {
    void read(Block block) throws InterruptedException;
  }

  Worker copy(String inbox, Reader reader) throws InterruptedException {
    Worker copier =
        client.workBlocks(
            inbox + AuditWorker.setting("copySuffix"),
            block -> {
              try {
                reader.read(block);
                worker.record("probe", "Check", "relay");
              } catch (DriftproofException failure) {
                boolean excused =
                    List.of(ErrorCode.LOST, ErrorCode.CLOSED).contains(failure.code());
                worker.record("probe", "Check", "relay", "Note", excused ? "" : failure);
                throw failure;
              }
            });
    worker.stop.thenRun(copier::stop);
    return copier;
  }

  static List<Item> copyOf(Block block, Event event, long number) {
    return List.of(
        new Item(block.first(), Message.of(event.text() + " " + number).about(event.subject())));
  }

  private void publish(String inbox, boolean named) throws InterruptedException {
    long began = AuditWorker.now();
    try {
      Producer producer =
          named
              ? client.resumeProducer(inbox, AuditWorker.setting("name"))
              : client.producer(inbox);
      while (!worker.stop.isDone()) {
        Thread.sleep(50);
        sendUpTo(producer, inbox, producer.next() + AuditWorker.between(1, 20), 0);
        if (named && AuditWorker.between(0, 19) == 0) {
          replay(inbox);
        }
      }
    } catch (DriftproofException failure) {
      requireConflict(failure);
      worker.record("upset", "Began", began, "Check", "worker-errors", "Note", failure);
    }
  }

  private static void requireConflict(DriftproofException failure) {
    if (failure.code() != ErrorCode.CONFLICT) {
      throw failure;
    }
  }

  private void sendUpTo(Producer producer, String inbox, long end, long forged)
      throws InterruptedException {
    for (long n = producer.next(); n < end; n++) {
      String subject = Long.toString(n % Long.getLong("audit.subjects"));
      producer.send(Message.of(n == forged ? "forged 0" : producer.id() + " " + n).about(subject));
    }
    producer.flush();
    if (forged == 0) {
      worker.record("published", "Shard", inbox, "Producer", producer.id(), "Seq", end);
    }
  }

  private void replay(String inbox) throws InterruptedException {
    String id = worker.newId();
    int part = AuditWorker.between(2, 41);
    int whole = part + AuditWorker.between(0, 19);
    sendUpTo(client.producer(inbox, id, 1), inbox, part, 0);
    sendUpTo(client.producer(inbox, id, 1), inbox, whole, 0);
    String note = "other events were confirmed under the numbers of " + id;
    try {
      sendUpTo(
          client.producer(inbox, id, 1),
          inbox,
          whole + AuditWorker.between(0, 2),
          AuditWorker.between(1, whole - 1));
    } catch (DriftproofException failure) {
      requireConflict(failure);
      note = "";
    }
    worker.record("probe", "Check", "inbox-forged", "Note", note);
  }

  private void readEnd() throws InterruptedException {
    Thread.sleep(100);
    long began = AuditWorker.now();
    String shard =
        AuditWorker.setting("pool")
            + "/"
            + AuditWorker.between(0, Integer.getInteger("audit.poolShards") - 1);
    Collection<?> spans =
        AuditWorker.spansOf(client.read(shard, ReadOptions.last(AuditWorker.between(1, 40))))
            .get(shard);
    worker.record(
        "read",
        "Pass",
        worker.newId(),
        "Began",
        began,
        "Shard",
        shard,
        "Spans",
        spans == null ? List.of() : spans,
        "Complete",
        true);
  }

  private void followFeed() {
    String turn = worker.newId();
    FeedOptions options = FeedOptions.prefix(AuditWorker.setting("pool") + "/");
    for (FeedPage page :
        client.feed(options.fromNow().follow().share(AuditWorker.between(0, 3), 4))) {
      AuditWorker.spansOf(page.events())
          .forEach(
              (shard, spans) ->
                  worker.record("read", "Pass", turn, "Shard", shard, "Spans", spans));
    }
  }
}
