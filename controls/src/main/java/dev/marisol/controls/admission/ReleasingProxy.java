package dev.marisol.controls.admission;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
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
    return create(type, target, permit, isReleasing, argument -> argument);
  }

  /** Also passes each argument that is not null through {@code argumentMapper}. */
  public static <T> T create(
      Class<T> type,
      T target,
      Permit permit,
      Predicate<String> isReleasing,
      UnaryOperator<Object> argumentMapper) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (method.getDeclaringClass() == Object.class) {
            return forwardCall(proxy, target, method, arguments);
          }
          for (int index = 0; index < method.getParameterCount(); index++) {
            if (arguments[index] != null) {
              arguments[index] = argumentMapper.apply(arguments[index]);
            }
          }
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
