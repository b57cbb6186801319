import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.driftproof.Block;
import io.github.driftproof.Event;
import io.github.driftproof.InboxState;
import io.github.driftproof.Item;
import io.github.driftproof.Worker;
import java.io.IOException;
import java.util.List;

/** A relay that also keeps a state, as worker_relay_state.go does. */
public final class AuditCounter implements InboxState {
  private final Block block;
  private long count;

  private AuditCounter(Block block) {
    this.block = block;
  }

  /** Takes its settings from system properties. */
  public static void main(String[] arguments) throws IOException {
    String inbox = AuditRelay.RELAYS[1];
    String states = AuditWorker.setting("relayStates");
    AuditWorker.run(
        (worker, client) -> {
          var relay = new AuditRelay(worker, client);
          Worker copier =
              relay.copy(inbox, block -> block.readInbox(inbox, states, new AuditCounter(block)));
          relay.run();
          worker.mayGiveUp(copier::await);
        });
  }

  @Override
  public List<Item> handle(Event event) {
    return AuditRelay.copyOf(block, event, ++count);
  }

  @Override
  public byte[] snapshot() {
    return Long.toString(count).getBytes(UTF_8);
  }

  @Override
  public void restore(byte[] snapshot) {
    count = Long.parseLong(new String(snapshot, UTF_8));
  }
}
