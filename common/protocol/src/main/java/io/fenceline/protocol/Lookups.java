package io.fenceline.protocol;

import io.fenceline.base.Reachable;
import io.netty.resolver.AbstractAddressResolver;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Looks names up as the system does, but off the event loops. One lost DNS packet blocks a lookup
 * for 5 s, which is longer than the lease that the loop's other connections carry. Of several
 * addresses, it gives one that is {@link Reachable}.
 */
final class Lookups extends AddressResolverGroup<InetSocketAddress> {
  interface NameService {
    InetAddress[] find(String name) throws UnknownHostException;
  }

  static final Lookups SYSTEM = new Lookups(InetAddress::getAllByName);

  private final Executor threads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("fenceline-lookup", true));
  private final NameService names;

  Lookups(NameService names) {
    this.names = names;
  }

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
    return new AbstractAddressResolver<>(loop, InetSocketAddress.class) {
      @Override
      protected boolean doIsResolved(InetSocketAddress address) {
        return !address.isUnresolved();
      }

      @Override
      protected void doResolve(InetSocketAddress name, Promise<InetSocketAddress> result) {
        lookUp(name, found -> found, result);
      }

      @Override
      protected void doResolveAll(InetSocketAddress name, Promise<List<InetSocketAddress>> result) {
        lookUp(name, List::of, result);
      }
    };
  }

  private <T> void lookUp(
      InetSocketAddress name, Function<InetSocketAddress, T> shape, Promise<T> result) {
    String host = name.getHostString();
    boolean isNumeric = NetUtil.createByteArrayFromIpAddressString(host) != null;
    Executor where = isNumeric ? Runnable::run : threads;
    where.execute(() -> {
      try {
        result.trySuccess(shape.apply(Reachable.among(names.find(host), name.getPort())));
      } catch (IOException | RuntimeException e) {
        result.tryFailure(e);
      }
    });
  }
}
