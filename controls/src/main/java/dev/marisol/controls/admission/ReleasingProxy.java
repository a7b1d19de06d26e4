package dev.marisol.controls.admission;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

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
          boolean releasesPermit = isReleasing.test(method.getName());
          try {
            return forwardCall(proxy, target, method, arguments);
          } finally {
            if (releasesPermit) {
              permit.close();
            }
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  /** Calls {@code method} on {@code target}, except that {@code proxy} equals only itself. */
  static @Nullable Object forwardCall(
      Object proxy, Object target, Method method, Object[] arguments) throws Throwable {
    if (method.getDeclaringClass() == Object.class && method.getName().equals("equals")) {
      return proxy == arguments[0];
    }
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }
}
