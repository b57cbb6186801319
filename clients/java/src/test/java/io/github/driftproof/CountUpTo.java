package io.github.driftproof;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Counts an inbox's events before a number, for the Go test that loses its snapshot. */
public final class CountUpTo implements InboxState {
  private final long stopAt;
  private long count;
  private long handled;

  private CountUpTo(long stopAt) {
    this.stopAt = stopAt;
  }

  public static void main(String[] arguments) throws Exception {
    var stopped = new CompletableFuture<CountUpTo>();
    try (Client client = Client.connect()) {
      client.workBlocks(
          "scans",
          block -> {
            var state = new CountUpTo(Long.parseLong(arguments[0]));
            try {
              block.readInbox("in", "state", state);
            } catch (IllegalStateException meant) {
              stopped.complete(state);
              block.awaitDraining();
            }
          });
      System.out.println(
          stopped.get().count + " of which " + stopped.get().handled + " were handled");
    }
  }

  @Override
  public List<Item> handle(Event event) {
    if (event.seq() == stopAt) {
      throw new IllegalStateException("stopped");
    }
    count++;
    handled++;
    return List.of();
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
