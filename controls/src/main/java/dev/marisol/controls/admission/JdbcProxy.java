package dev.marisol.controls.admission;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.CallableStatement;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Releases a permit when its connection is closed. Statements, result sets and metadata lead back
 * to the connection, and Spring closes it through them, so they are wrapped too.
 */
final class JdbcProxy implements InvocationHandler {
  private static final Set<String> RELEASING_METHODS = Set.of("close", "abort");
  private static final Set<Class<?>> WRAPPED_TYPES =
      Set.of(
          Statement.class,
          PreparedStatement.class,
          CallableStatement.class,
          ResultSet.class,
          DatabaseMetaData.class);

  private final Object target;
  private final Permit permit;
  private final @Nullable JdbcProxy parent;
  private final Object proxy;

  private JdbcProxy(Class<?> type, Object target, Permit permit, @Nullable JdbcProxy parent) {
    this.target = target;
    this.permit = permit;
    this.parent = parent;
    this.proxy = Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, this);
  }

  static Connection wrapConnection(Connection connection, Permit permit) {
    return (Connection) new JdbcProxy(Connection.class, connection, permit, null).proxy;
  }

  @Override
  public @Nullable Object invoke(Object unusedProxy, Method method, Object[] arguments)
      throws Throwable {
    Object result;
    try {
      result = ReleasingProxy.forwardCall(proxy, target, method, arguments);
    } finally {
      if (parent == null && RELEASING_METHODS.contains(method.getName())) {
        permit.close();
      }
    }
    if (result == target
        && method.getName().equals("unwrap")
        && ((Class<?>) arguments[0]).isInstance(proxy)) {
      return proxy;
    }
    Class<?> type = method.getReturnType();
    if (type == Connection.class) {
      return getConnectionProxy();
    }
    if (result == null || !WRAPPED_TYPES.contains(type)) {
      return result;
    }
    return parent != null && result == parent.target
        ? parent.proxy
        : new JdbcProxy(type, result, permit, this).proxy;
  }

  private Object getConnectionProxy() {
    return parent == null ? proxy : parent.getConnectionProxy();
  }
}
