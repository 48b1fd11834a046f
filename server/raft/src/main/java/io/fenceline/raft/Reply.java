package io.fenceline.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.function.Consumer;

/** Takes a call's outcome, once, on a network thread and never inside the call itself. */
record Reply(Answered answered, Consumer<String> failed) {
  interface Answered {
    void accept(ByteString body) throws InvalidProtocolBufferException;
  }

  static Reply of(Answered answered, Consumer<String> failed) {
    return new Reply(answered, failed);
  }

  void answer(ByteString body) {
    try {
      answered.accept(body);
    } catch (InvalidProtocolBufferException e) {
      fail("a malformed answer: " + e.getMessage());
    }
  }

  void fail(String reason) {
    failed.accept(reason);
  }
}
