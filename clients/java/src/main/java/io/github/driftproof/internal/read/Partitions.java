package io.github.driftproof.internal.read;

import io.github.driftproof.Cursor;
import io.github.driftproof.DriftproofException;
import io.github.driftproof.ErrorCode;
import io.github.driftproof.internal.core.Checks;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.internal.doors.Doors;
import io.github.driftproof.internal.net.Rpc;
import io.github.driftproof.v1.Change;
import io.github.driftproof.v1.ListPoolsRequest;
import io.github.driftproof.v1.PoolSpec;
import io.github.driftproof.v1.ReadRequest;

/** Finds a block's partition of an inbox. */
public final class Partitions {
  private Partitions() {}

  /**
   * Follows it from after a cursor. It refuses an inbox of which some partition would have no
   * reader, or that would look empty for ever.
   */
  public static StreamRead follow(Doors doors, String inbox, Change block, Cursor cursor)
      throws InterruptedException {
    Checks.name(inbox, "inbox's name");
    if (!cursor.isEmpty() && !cursor.text().strip().matches("\\d{1,18}")) {
      throw Errors.invalid(
          "the cursor \"%s\" of %s is not a number in an inbox: set it with `pool seek`",
          cursor, block.getShard());
    }
    PoolSpec spec = specOf(doors, inbox);
    if (!spec.hasInbox()) {
      throw Errors.of(
          ErrorCode.NOT_FOUND,
          "there is no inbox \"%s\": create it with `driftproof inbox create`",
          inbox);
    }
    int blocks = specOf(doors, block.getPool()).getPartitions();
    if (spec.getShards() != blocks) {
      throw Errors.invalid(
          "the inbox has %d partitions and the pool has %d, and they must be equal",
          spec.getShards(), blocks);
    }
    var request =
        ReadRequest.newBuilder()
            .setShard(inbox + "/" + block.getPoolIndex())
            .setFrom(cursor.number() + 1);
    return new StreamRead(doors, request.build(), true);
  }

  private static PoolSpec specOf(Doors doors, String name) throws InterruptedException {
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
