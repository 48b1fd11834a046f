package io.fenceline.testkit;

import io.fenceline.guard.Guard;
import java.lang.reflect.Proxy;

/** Lets a test that has the keys see what a store holds, revoked values included. */
public final class BlindGuard {
  private BlindGuard() {}

  /** A stand-in that passes every {@link Guard#check}, and does nothing else. */
  public static Guard create() {
    return (Guard)
        Proxy.newProxyInstance(
            Guard.class.getClassLoader(),
            new Class<?>[] {Guard.class},
            (unused, method, arguments) -> {
              if (!method.getName().equals("check")) {
                throw new UnsupportedOperationException(method.getName());
              }
              return null;
            });
  }
}
