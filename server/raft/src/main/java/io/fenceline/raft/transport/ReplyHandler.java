package io.fenceline.raft.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.function.Consumer;

/** Takes a call's outcome, once, on a network thread and never inside the call itself. */
public record ReplyHandler(Answered answered, Consumer<String> failed) {
  public interface Answered {
    void accept(ByteString body) throws InvalidProtocolBufferException;
  }

  public void answer(ByteString body) {
    try {
      answered.accept(body);
    } catch (InvalidProtocolBufferException e) {
      fail("a malformed answer: " + e.getMessage());
    }
  }

  public void fail(String reason) {
    failed.accept(reason);
  }
}
