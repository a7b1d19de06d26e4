package dev.marisol.controls.admission;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.function.Predicate;

/** Ties a permit to a handle of another API, such as a JDBC connection. For adapters. */
public final class ReleasingProxy {
  private ReleasingProxy() {}

  /**
   * Returns a {@code type} that forwards to {@code target}, and closes {@code permit} after each
   * call whose method name {@code isReleasing} accepts, even if the call throws.
   */
  public static <T> T create(
      Class<T> type, T target, Permit permit, Predicate<String> isReleasing) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (method.getDeclaringClass() == Object.class && method.getName().equals("equals")) {
            return proxy == arguments[0];
          }
          boolean releasesPermit = isReleasing.test(method.getName());
          try {
            return method.invoke(target, arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          } finally {
            if (releasesPermit) {
              permit.close();
            }
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
