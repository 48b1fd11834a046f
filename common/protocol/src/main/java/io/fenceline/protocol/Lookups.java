package io.fenceline.protocol;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Looks names up as the system does, but off the event loops. One lost DNS packet blocks a lookup
 * for 5 s, which is longer than the lease that the loop's other connections carry.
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
    return new InetNameResolver(loop) {
      @Override
      protected void doResolve(String name, Promise<InetAddress> result) {
        lookUp(name, found -> found[0], result);
      }

      @Override
      protected void doResolveAll(String name, Promise<List<InetAddress>> result) {
        lookUp(name, found -> List.of(found), result);
      }
    }.asAddressResolver();
  }

  private <T> void lookUp(String name, Function<InetAddress[], T> pick, Promise<T> result) {
    boolean isNumeric = NetUtil.createByteArrayFromIpAddressString(name) != null;
    Executor where = isNumeric ? Runnable::run : threads;
    where.execute(() -> {
      try {
        result.trySuccess(pick.apply(names.find(name)));
      } catch (UnknownHostException | RuntimeException e) {
        result.tryFailure(e);
      }
    });
  }
}
