package io.github.driftproof;

import io.github.driftproof.internal.core.Checks;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.doors.Doors;
import io.github.driftproof.internal.net.Rpc;
import io.github.driftproof.internal.read.StreamRead;
import io.github.driftproof.v1.DescribeRequest;
import io.github.driftproof.v1.ListPoolsRequest;
import io.github.driftproof.v1.PoolSpec;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a block's partition of an inbox. The Go client's ReadInbox has the same cursors. */
final class InboxReader {
  /** The reader of block 0 compares the inbox with the pool this often, since either may change. */
  private static final Duration CHECK_GAP = Duration.ofSeconds(5);

  private static final Pattern CURSOR = Pattern.compile("([0-9]{1,15})(|[+!]| [0-9a-f]+)");
  private static final String PAST_END = "has been past the end of its partition";

  /** A cursor needs no mark of its own, since it goes back together with the inbox. */
  static final String ANY_MARK = "any";

  private final Block block;
  private final Doors doors;
  private final String inbox;
  private final String partition;

  /** It follows the number in the cursors. */
  private final String suffix;

  /** It is null if the worker has no state. */
  private final StateKeeper keeper;

  private long checkedAt;
  private long handled;

  InboxReader(Block block, String inbox, StateKeeper keeper) {
    this.keeper = keeper;
    this.block = block;
    this.inbox = inbox;
    doors = block.grant.doors();
    partition = inbox + "/" + block.index();
    suffix = " " + Source.checksum(Checks.name(inbox, "inbox's name").toByteArray());
  }

  void read(Function<Event, List<Item>> place) throws InterruptedException {
    checkPartitions();
    String cursor = block.latestCursor().coded.toStringUtf8().strip();
    handled = resume();
    if (keeper != null) {
      keeper.restore(partition, handled, suffix, cursor.endsWith("+"));
    }
    if (!cursor.endsWith(suffix)) {
      // This tells retention that the block reads the inbox, and has accepted its cursor.
      block.send(List.of(), Cursor.of(handled + suffix));
    }
    var request =
        ReadOptions.after(handled, ANY_MARK).request.toBuilder().setShard(partition).build();
    try (var events = new Results<>(new StreamRead(doors, request, true))) {
      for (Event event = next(events); event != null && !block.isDraining(); ) {
        if (keeper != null && handled == 0) {
          keeper.saveFirst();
        }
        List<Item> items = place.apply(event);
        if (block.isDraining()) {
          return; // a function that has swallowed the interrupt may have returned too little
        }
        if (keeper != null) {
          keeper.replaceOutdated(event.seq());
        }
        send(event, items);
        handled = event.seq();
        event = next(events);
      }
    }
  }

  private Event next(Results<Event> events) throws InterruptedException {
    while (true) {
      if (block.index() == 0 && System.nanoTime() - checkedAt >= CHECK_GAP.toNanos()) {
        checkPartitions();
      }
      if (keeper != null && handled > 0) {
        keeper.saveIfDue(handled);
      }
      try {
        return events.next(CHECK_GAP);
      } catch (TimeoutException quiet) {
        continue;
      } catch (TrimmedException gone) {
        String seek = "driftproof pool seek " + block.name() + " --cursor " + (gone.first() - 1);
        throw new TrimmedException(
            gone.getMessage() + "; to go on without those events, run `" + seek + "+`",
            gone.first());
      }
    }
  }

  private void send(Event event, List<Item> items) throws InterruptedException {
    try {
      block.send(items, Cursor.of(event.seq() + suffix));
    } catch (AppendException failure) {
      if (failure.code() != ErrorCode.INVALID) {
        throw failure;
      }
      var refusal =
          Errors.invalid(
              "the items for event %d of %s are refused: %s",
              event.seq(), partition, failure.getCause().getMessage());
      throw new AppendException(
          block.name(), block.token(), failure.seq(), failure.outcome(), refusal);
    }
  }

  /** Returns the last event that was handled. It refuses a cursor that would pass over others. */
  private long resume() throws InterruptedException {
    Cursor cursor = block.latestCursor();
    if (cursor.isEmpty()) {
      return 0;
    }
    Matcher fields = CURSOR.matcher(cursor.coded.toStringUtf8().strip());
    if (!fields.matches()) {
      throw refusal(cursor, "is not a number in an inbox");
    }
    long last = Long.parseLong(fields.group(1));
    String saved = fields.group(2);
    if (saved.equals("!")) {
      throw refusal(cursor, PAST_END);
    } else if (last > 0 && !List.of("", "+", suffix).contains(saved)) {
      throw refusal(cursor, "belongs to another inbox");
    }
    var kept = doors.await(Rpc.DESCRIBE, DescribeRequest.newBuilder().setShard(partition).build());
    if (last >= kept.getNext()) {
      // The refusal must outlast the partition's growth.
      block.send(List.of(), Cursor.of(last + "!"));
      throw refusal(cursor, PAST_END);
    }
    if (last > 0 && saved.isEmpty()) {
      checkNoOtherInboxHas(last);
    }
    return saved.equals("+") ? Math.max(last, kept.getFirst() - 1) : last;
  }

  /**
   * Refuses a number up to which the block may have read another inbox. An inbox that has stored an
   * event is never deleted.
   */
  private void checkNoOtherInboxHas(long last) throws InterruptedException {
    try {
      for (String name : List.of("a", "b")) { // no prefix covers both
        doors.await(Rpc.DESCRIBE, DescribeRequest.newBuilder().setShard(name).build());
      }
    } catch (DriftproofException refusal) {
      throw refusal.code() == ErrorCode.DENIED
          ? ambiguous(last, "may be that of one which this key does not reach")
          : refusal;
    }
    int partitions = specOf(inbox).getShards();
    for (var pool :
        doors.await(Rpc.LIST_POOLS, ListPoolsRequest.getDefaultInstance()).getPoolsList()) {
      PoolSpec other = pool.getSpec();
      if (!other.hasInbox() || other.getShards() != partitions || other.getName().equals(inbox)) {
        continue;
      }
      var request = DescribeRequest.newBuilder().setShard(other.getName() + "/" + block.index());
      if (last < doors.await(Rpc.DESCRIBE, request.build()).getNext()) {
        throw ambiguous(last, "fits \"" + other.getName() + "\" too");
      }
    }
  }

  private DriftproofException ambiguous(long last, String why) {
    String seek = "driftproof pool seek " + block.name() + " --cursor '" + last + suffix + "'";
    return Errors.invalid(
        "the cursor %d of %s names no inbox, and %s: if it belongs to \"%s\", run `%s`, and"
            + " otherwise seek to 0",
        last, block.name(), why, inbox, seek);
  }

  private DriftproofException refusal(Cursor cursor, String why) {
    return Errors.invalid(
        "the cursor \"%s\" of %s %s: set it with `driftproof pool seek`",
        cursor, block.name(), why);
  }

  /**
   * Refuses an inbox of which some partition would have no reader, or that would look empty for
   * ever.
   */
  private void checkPartitions() throws InterruptedException {
    PoolSpec spec = specOf(inbox);
    if (!spec.hasInbox()) {
      throw Errors.of(
          ErrorCode.NOT_FOUND,
          "there is no inbox \"%s\": create it with `driftproof inbox create`",
          inbox);
    }
    int blocks = specOf(block.grant.change().getPool()).getPartitions();
    if (spec.getShards() != blocks) {
      throw Errors.invalid(
          "the inbox has %d partitions and the pool has %d, and they must be equal",
          spec.getShards(), blocks);
    }
    checkedAt = System.nanoTime();
  }

  private PoolSpec specOf(String name) throws InterruptedException {
    try {
      return doors
          .await(Rpc.LIST_POOLS, ListPoolsRequest.newBuilder().setName(name).build())
          .getPools(0)
          .getSpec();
    } catch (DriftproofException refusal) {
      if (refusal.code() != ErrorCode.NOT_FOUND) {
        throw refusal;
      }
      return PoolSpec.getDefaultInstance();
    }
  }
}
