package io.github.driftproof.internal.frames;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.Optional;

/** What a door gives with a renewal's reply, and what lets the client open a path. */
public record Pass(byte[] ticket, byte[] key, byte[] permit) {
  private static final int TICKET_BYTES = 32;
  private static final int KEY_BYTES = 32;
  private static final int PERMIT_BYTES = 44;

  // These are the keys of its fields.
  private static final int TICKET = 1 << 3 | 2;
  private static final int KEY = 2 << 3 | 2;
  private static final int PERMIT = 3 << 3 | 2;

  /** Returns nothing for a pass that has no permit to append, or is of an unknown format. */
  static Optional<Pass> parse(CodedInputStream in) throws IOException {
    byte[] ticket = {};
    byte[] key = {};
    byte[] permit = {};
    for (int field = in.readTag(); field != 0; field = in.readTag()) {
      switch (field) {
        case TICKET -> ticket = in.readByteArray();
        case KEY -> key = in.readByteArray();
        case PERMIT -> permit = in.readByteArray();
        default -> in.skipField(field);
      }
    }
    return ticket.length == TICKET_BYTES && key.length == KEY_BYTES && permit.length == PERMIT_BYTES
        ? Optional.of(new Pass(ticket, key, permit))
        : Optional.empty();
  }
}
