package io.github.driftproof.internal.frames;

import io.github.driftproof.v1.Error;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.HexFormat;
import java.util.StringJoiner;

/** Writes down what frames say, in the words of the recorded cases. */
final class Heard implements FrameReader.Listener {
  private final FrameReader reader = new FrameReader(this);
  private final StringJoiner words = new StringJoiner(" ");

  Heard read(byte[] bytes, int from, int to) throws IOException {
    reader.read(Unpooled.wrappedBuffer(bytes, from, to - from));
    return this;
  }

  @Override
  public String toString() {
    return words.toString();
  }

  private void note(Object... said) {
    for (Object each : said) {
      words.add(each instanceof Long number ? Long.toUnsignedString(number) : each.toString());
    }
  }

  @Override
  public void welcomed(Welcome welcome) {
    String slotSets = HexFormat.of().formatHex(welcome.slotSets().toByteArray());
    note("welcome", welcome.door(), slotSets, welcome.firstCredit());
    note(Math.round(welcome.leaveWithin() * 1e3));
  }

  @Override
  public void refused(Error error) {
    note("error", error.getCode(), error.getMessage());
  }

  @Override
  public void credited(Credit credit) {
    note("credit", credit.set(), credit.bytes(), credit.mark(), Math.round(credit.pause() * 1e6));
  }

  @Override
  public void held(double seconds) {
    note("held", Math.round(seconds * 1e6));
  }

  @Override
  public void acked(FrameReader.Ack ack) {
    note("ack", Integer.toUnsignedLong(ack.tag()), Integer.toUnsignedLong(ack.shard()));
    note(ack.token(), ack.seq(), ack.status());
  }

  @Override
  public void replied(long id, byte[] update, Error error) {
    note("reply", id, error == null ? HexFormat.of().formatHex(update) : error.getCode());
  }

  @Override
  public void passed(Pass pass) {
    HexFormat hex = HexFormat.of();
    note(
        "pass",
        hex.formatHex(pass.ticket()),
        hex.formatHex(pass.key()),
        hex.formatHex(pass.permit()));
  }

  @Override
  public void noticed(long secret, long version) {
    note("notice", secret, version);
  }

  @Override
  public void probed(FrameReader.Probed answer) {
    note("probed", answer.hasLeader(), answer.holdsAppends());
    note(answer.receiving(), answer.leaderIsLate());
  }
}
