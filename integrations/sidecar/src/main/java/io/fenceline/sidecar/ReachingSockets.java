package io.fenceline.sidecar;

import io.fenceline.base.Reachable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import javax.net.ssl.SSLSocketFactory;

/**
 * Has an {@code HttpsURLConnection} dial an address of its name that is {@link Reachable}, and not
 * just the first. That class asks for a plain socket, connects it, and then has TLS put on it.
 */
final class ReachingSockets extends SSLSocketFactory {
  interface NameService {
    InetAddress[] find(String name) throws IOException;
  }

  private final SSLSocketFactory tls;
  private final NameService names;

  ReachingSockets(SSLSocketFactory tls, NameService names) {
    this.tls = tls;
    this.names = names;
  }

  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public void connect(SocketAddress first, int millis) throws IOException {
        var named = (InetSocketAddress) first;
        super.connect(Reachable.among(names.find(named.getHostString()), named.getPort()), millis);
      }
    };
  }

  @Override
  public Socket createSocket(Socket plain, String host, int port, boolean closes)
      throws IOException {
    return tls.createSocket(plain, host, port, closes);
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return tls.createSocket(host, port);
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress from, int fromPort)
      throws IOException {
    return tls.createSocket(host, port, from, fromPort);
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return tls.createSocket(host, port);
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress from, int fromPort)
      throws IOException {
    return tls.createSocket(host, port, from, fromPort);
  }

  @Override
  public String[] getDefaultCipherSuites() {
    return tls.getDefaultCipherSuites();
  }

  @Override
  public String[] getSupportedCipherSuites() {
    return tls.getSupportedCipherSuites();
  }
}
