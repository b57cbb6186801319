package io.github.driftproof.internal.frames;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Seals the requests on one path, and opens its replies. It need not refuse copies of a reply,
 * since what a reply says of the requests before it stays true.
 */
final class PathCipher {
  /**
   * When the door sealed it, it held just these slots of the requests up to the highest. Each frame
   * is: type u8, size u16, body.
   */
  record Reply(int highest, int held, ByteBuffer frames) {}

  static final String AES_GCM = "AES/GCM/NoPadding";
  static final int MAX_PACKET = 1200;
  static final int NONCE_BYTES = 12;
  static final int TAG_BYTES = 16;
  static final int TAG_BITS = TAG_BYTES * Byte.SIZE;

  private static final byte FIRST_OF_APPENDS = 0x31;
  private static final byte FIRST_OF_ANSWERS = 0x41;

  // The head is not encrypted, and ends with the packet's number.
  private static final int REQUEST_HEAD = 9;
  private static final int REQUEST_START = 15;
  private static final int REPLY_HEAD = 5;
  private static final int REPLY_START = 13;

  /** A door sends no more bytes than it got, so a request is padded to this for each append. */
  private static final int ANSWER_BYTES = 96;

  static final int MOST_BYTES = MAX_PACKET - REQUEST_START - TAG_BYTES;
  static final int MOST_APPENDS = MAX_PACKET / ANSWER_BYTES;

  private final Cipher cipher = Cipher.getInstance(AES_GCM);
  private final SecretKeySpec key;
  private final int handle;
  private int sent;

  PathCipher(byte[] key, int handle) throws GeneralSecurityException {
    this.key = new SecretKeySpec(key, "AES");
    this.handle = handle;
  }

  /** Returns the number of the latest request. */
  int sent() {
    return sent;
  }

  /** Seals coded appends, each of which has one of the slots. A request with none is a probe. */
  byte[] seal(int slots, ByteBuf appends) throws GeneralSecurityException {
    int size = appends.readableBytes();
    int least = Math.max(Integer.bitCount(slots), 1) * ANSWER_BYTES;
    byte[] packet = new byte[Math.max(REQUEST_START + size + TAG_BYTES, least)];
    ByteBuffer head = ByteBuffer.wrap(packet).order(ByteOrder.LITTLE_ENDIAN);
    head.put(FIRST_OF_APPENDS).putInt(handle).putInt(++sent).putInt(slots).putShort((short) size);
    appends.readBytes(packet, REQUEST_START, size);
    begin(Cipher.ENCRYPT_MODE, packet, REQUEST_HEAD);
    int plain = packet.length - REQUEST_HEAD - TAG_BYTES;
    cipher.doFinal(packet, REQUEST_HEAD, plain, packet, REQUEST_HEAD);
    return packet;
  }

  /** Returns nothing unless the door has sealed the packet. */
  Optional<Reply> open(byte[] packet, int size) throws GeneralSecurityException {
    if (size < REPLY_START + TAG_BYTES || packet[0] != FIRST_OF_ANSWERS) {
      return Optional.empty();
    }
    begin(Cipher.DECRYPT_MODE, packet, REPLY_HEAD);
    try {
      byte[] plain = cipher.doFinal(packet, REPLY_HEAD, size - REPLY_HEAD);
      ByteBuffer in = ByteBuffer.wrap(plain).order(ByteOrder.LITTLE_ENDIAN);
      return Optional.of(new Reply(in.getInt(), in.getInt(), in));
    } catch (AEADBadTagException forged) {
      return Optional.empty();
    }
  }

  /** The nonce is the first byte and the number. */
  private void begin(int mode, byte[] packet, int head) throws GeneralSecurityException {
    byte[] nonce = new byte[NONCE_BYTES];
    nonce[0] = packet[0];
    System.arraycopy(
        packet, head - Integer.BYTES, nonce, NONCE_BYTES - Integer.BYTES, Integer.BYTES);
    cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonce));
    cipher.updateAAD(packet, 0, head);
  }
}
