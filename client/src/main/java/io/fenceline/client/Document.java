package io.fenceline.client;

import io.fenceline.receipt.Component;
import io.fenceline.receipt.Receipt;
import java.util.List;

/** A successful reply, or one line of it. */
final class Document {
  private final byte[] json;
  private final List<Component> fenced;

  Document(byte[] json) {
    this(json, List.of());
  }

  /** A receipt whose {@code fenced} list a call stream brought apart from the rest. */
  Document(byte[] json, List<Component> fenced) {
    this.json = json;
    this.fenced = fenced;
  }

  byte[] json() {
    return json;
  }

  <T> T as(Class<T> type) {
    return Wire.decode(json, type);
  }

  Receipt receipt() {
    Receipt receipt = as(Receipt.class);
    return fenced.isEmpty() ? receipt : receipt.withFenced(fenced);
  }
}
