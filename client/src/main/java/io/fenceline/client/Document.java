package io.fenceline.client;

import io.fenceline.receipt.Component;
import io.fenceline.receipt.Receipt;
import java.util.List;

/**
 * A successful reply, or one line of it.
 *
 * @param fenced a receipt's list, if a call stream brought that apart from the rest
 */
record Document(byte[] json, List<Component> fenced) {
  Document(byte[] json) {
    this(json, List.of());
  }

  <T> T as(Class<T> type) {
    return Wire.decode(json, type);
  }

  Receipt receipt() {
    Receipt receipt = as(Receipt.class);
    return fenced.isEmpty() ? receipt : receipt.withFenced(fenced);
  }
}
