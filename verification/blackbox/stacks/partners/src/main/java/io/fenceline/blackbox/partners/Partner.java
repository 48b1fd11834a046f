package io.fenceline.blackbox.partners;

import java.io.IOException;
import java.util.List;
import okhttp3.OkHttpClient;
import okhttp3.Protocol;
import okhttp3.Request;
import okhttp3.RequestBody;

/** Posts documents with OkHttp. */
public final class Partner {
  private final OkHttpClient http =
      new OkHttpClient.Builder().protocols(List.of(Protocol.HTTP_1_1)).build();
  private final String url;

  public Partner(String url) {
    this.url = url;
  }

  public void send(byte[] document) throws IOException {
    Request request = new Request.Builder().url(url).post(RequestBody.create(document)).build();
    http.newCall(request).execute().close();
  }
}
