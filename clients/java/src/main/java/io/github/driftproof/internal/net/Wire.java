package io.github.driftproof.internal.net;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import io.github.driftproof.DriftproofException;
import io.github.driftproof.ErrorCode;
import io.github.driftproof.internal.core.Errors;
import io.github.driftproof.v1.Code;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/** Reads what a door has answered. */
public final class Wire {
  private static final String INVALID_ARGUMENT = "3";

  /** This is a field of google.rpc.Status, which is not worth a dependency. */
  private static final int DETAILS = 3;

  private Wire() {}

  /** Parses a reply, whose fields then share its bytes. */
  public static <T> T parse(Parser<T> parser, byte[] reply) {
    CodedInputStream in = UnsafeByteOperations.unsafeWrap(reply).newCodedInput();
    in.enableAliasing(true);
    try {
      return parser.parseFrom(in);
    } catch (InvalidProtocolBufferException failure) {
      throw new DriftproofException(ErrorCode.OTHER, "a door's reply does not parse", failure);
    }
  }

  /** Turns what the service has said into its refusal, or into a {@link NoAnswer}. */
  static RuntimeException failure(io.github.driftproof.v1.Error error) {
    return error.getCode() == Code.CODE_UNAVAILABLE
        ? new NoAnswer(error.getMessage(), true, error.getRetryAfterMs() / 1e3)
        : Errors.from(error);
  }

  /**
   * Turns the headers and trailers of a failed call into the service's refusal, or into a {@link
   * NoAnswer}.
   */
  static RuntimeException failure(Map<String, String> headers, String otherwise) {
    String code = headers.get("driftproof-code");
    try {
      String message =
          headers.containsKey("grpc-message")
              ? QueryStringDecoder.decodeComponent(headers.get("grpc-message").replace("+", "%2B"))
              : otherwise;
      if (code == null) {
        // The service has not spoken, and a door that dies can cause any other status.
        return INVALID_ARGUMENT.equals(headers.get("grpc-status"))
            ? Errors.invalid("%s", message)
            : new NoAnswer(message);
      }
      byte[] status =
          Base64.getDecoder().decode(headers.getOrDefault("grpc-status-details-bin", ""));
      List<ByteString> details =
          UnknownFieldSet.parseFrom(status).getField(DETAILS).getLengthDelimitedList();
      var error = io.github.driftproof.v1.Error.newBuilder().setMessage(message);
      if (!details.isEmpty()) {
        error.mergeFrom(Any.parseFrom(details.get(0)).getValue());
      }
      return failure(
          (code.equals("UNAVAILABLE") ? error.setCode(Code.CODE_UNAVAILABLE) : error).build());
    } catch (InvalidProtocolBufferException | IllegalArgumentException garbled) {
      return new NoAnswer("the door's refusal does not parse");
    }
  }
}
