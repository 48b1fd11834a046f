package io.fenceline.client;

/** A successful reply, or one line of it. */
final class Document {
  private final byte[] json;

  Document(byte[] json) {
    this.json = json;
  }

  byte[] json() {
    return json;
  }

  <T> T as(Class<T> type) {
    return ApiProtocol.decode(json, type);
  }
}
