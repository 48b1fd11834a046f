package io.fenceline.cli.notice;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.Map;

/** A cloud's metadata service. It is reached through no proxy, and no redirect is followed. */
record Metadata(URI address) {
  static final Duration PATIENCE = Duration.ofSeconds(3);

  private static final int MOST_BYTES = 256 * 1024;

  String get(String path, Map<String, String> headers) throws IOException {
    return ask("GET", path, headers, PATIENCE);
  }

  /** Throws {@link FileNotFoundException} for the status 404. */
  String ask(String method, String path, Map<String, String> headers, Duration patience)
      throws IOException {
    var call = (HttpURLConnection) address.resolve(path).toURL().openConnection(Proxy.NO_PROXY);
    call.setRequestMethod(method);
    call.setInstanceFollowRedirects(false);
    call.setConnectTimeout((int) PATIENCE.toMillis());
    call.setReadTimeout((int) patience.toMillis());
    headers.forEach(call::setRequestProperty);
    try {
      if (method.equals("PUT")) {
        call.setDoOutput(true);
        call.getOutputStream().close();
      }
      int status = call.getResponseCode();
      if (status == HttpURLConnection.HTTP_NOT_FOUND) {
        throw new FileNotFoundException(path + " has the status 404");
      }
      if (status != HttpURLConnection.HTTP_OK) {
        throw new IOException(path + " has the status " + status);
      }
      InputStream body = call.getInputStream();
      byte[] bytes = body.readNBytes(MOST_BYTES);
      if (body.read() >= 0) {
        throw new IOException(path + " is longer than " + MOST_BYTES + " bytes");
      }
      return new String(bytes, UTF_8).strip();
    } finally {
      call.disconnect();
    }
  }
}
