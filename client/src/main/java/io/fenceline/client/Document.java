package io.fenceline.client;

import io.fenceline.receipt.Component;
import io.fenceline.receipt.ExpiredHost;
import io.fenceline.receipt.Receipt;
import java.util.List;

/** A successful reply, or one line of it. */
final class Document {
  private final byte[] json;
  private final List<Component> fenced;
  private final List<ExpiredHost> expiredHosts;

  Document(byte[] json) {
    this(json, List.of(), List.of());
  }

  /** A receipt whose lists a call stream brought apart from the rest. */
  Document(byte[] json, List<Component> fenced, List<ExpiredHost> expiredHosts) {
    this.json = json;
    this.fenced = fenced;
    this.expiredHosts = expiredHosts;
  }

  byte[] json() {
    return json;
  }

  <T> T as(Class<T> type) {
    return Wire.decode(json, type);
  }

  Receipt receipt() {
    Receipt receipt = as(Receipt.class);
    return fenced.isEmpty() && expiredHosts.isEmpty()
        ? receipt
        : receipt.withLists(fenced, expiredHosts);
  }
}
