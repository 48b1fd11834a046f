package io.fenceline.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fenceline.client.Address;
import io.fenceline.harness.Trusting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.util.concurrent.CompletableFuture;

/** A plain HTTPS client, which holds every exchange against the OpenAPI document. */
record Http(HttpClient client, String address, String token, Contract contract) {
  record Response(HttpResponse<String> raw) {
    int status() {
      return raw.statusCode();
    }

    String header(String name) {
      return raw.headers().firstValue(name).orElse("");
    }

    JsonNode json() {
      try {
        return new ObjectMapper().readTree(raw.body());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    String detail() {
      return json().path("detail").asText();
    }
  }

  static Http to(ClusterFiles files, String node, HttpClient.Version version)
      throws IOException, GeneralSecurityException {
    HttpClient client =
        HttpClient.newBuilder()
            .sslContext(Trusting.only(files.authorityFile()))
            .version(version)
            .build();
    return new Http(
        client, files.config(node).apiListen(), files.profile().token(), new Contract());
  }

  Http as(String token) {
    return new Http(client, address, token, contract);
  }

  Response get(String uri) {
    return send("GET", uri, "");
  }

  Response post(String uri, String body, String... headers) {
    return send("POST", uri, body, headers);
  }

  /** Single quotes in the body stand for double ones. */
  Response send(String method, String uri, String body, String... headers) {
    return sendAsync(method, uri, body, headers).join();
  }

  CompletableFuture<Response> sendAsync(String method, String uri, String body, String... headers) {
    String json = body.replace('\'', '"');
    HttpRequest.Builder request =
        request(uri).method(method, HttpRequest.BodyPublishers.ofString(json));
    if (headers.length > 0) {
      request.headers(headers);
    }
    return client
        .sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
        .thenApply(response -> {
          contract.check(json, response);
          return new Response(response);
        });
  }

  HttpRequest.Builder request(String uri) {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("https://" + address + uri));
    return token.isEmpty() ? request : request.header("authorization", "Bearer " + token);
  }

  /** A TLS socket, for requests that no HTTP library would send. */
  Socket socket() throws IOException {
    Address to = Address.parse(address);
    Socket socket = client.sslContext().getSocketFactory().createSocket(to.host(), to.port());
    socket.setSoTimeout(20_000);
    return socket;
  }
}
