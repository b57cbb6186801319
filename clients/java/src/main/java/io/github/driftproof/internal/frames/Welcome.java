package io.github.driftproof.internal.frames;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * What the client needs of a door's greeting, which comes again whenever it changes: the name by
 * which the door's answers over gRPC are known, the storage set of each slot, the credit before any
 * answer, and the seconds within which its clients are to leave it, or 0.
 */
public record Welcome(String door, ByteString slotSets, int firstCredit, double leaveWithin) {
  private static final int USUAL_FIRST_CREDIT = 64 << 10;

  // These are the keys of its fields.
  private static final int SELF = 4 << 3 | 2;
  private static final int SPREAD_MS = 6 << 3;
  private static final int SLOW = 7 << 3 | 2;
  private static final int SLOT_SETS = 8 << 3 | 2;
  private static final int FIRST_CREDIT = 44 << 3;
  private static final int DOOR = 90 << 3 | 2;

  static Welcome parse(ByteBuffer body) throws IOException {
    var in = CodedInputStream.newInstance(body);
    String door = "";
    ByteString slotSets = ByteString.EMPTY;
    long credit = 0;
    String self = "";
    List<String> slow = new ArrayList<>();
    double spread = 0;
    for (int key = in.readTag(); key != 0; key = in.readTag()) {
      switch (key) {
        case SELF -> self = in.readString();
        case SPREAD_MS -> spread = Integer.toUnsignedLong(in.readUInt32()) / 1e3;
        case SLOW -> slow.add(in.readString());
        case SLOT_SETS -> slotSets = in.readBytes();
        case FIRST_CREDIT -> credit = Integer.toUnsignedLong(in.readUInt32());
        case DOOR -> door = in.readString();
        default -> in.skipField(key);
      }
    }
    return new Welcome(
        door,
        slotSets,
        credit == 0 ? USUAL_FIRST_CREDIT : (int) Math.min(credit, Credit.MOST),
        slow.contains(self) ? spread : 0);
  }
}
