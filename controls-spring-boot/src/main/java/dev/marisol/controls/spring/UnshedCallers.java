package dev.marisol.controls.spring;

import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ClassUtils;

/**
 * The callers whose queries go to the pool if they are shed. A failed authentication becomes 401, a
 * failed logout leaves tokens valid, and Spring Session saves after the handler's commit. See
 * journal/shed-in-authentication.md.
 */
final class UnshedCallers {
  /**
   * The implementations of one method of {@code type}. With a null {@code methodName}, all code of
   * {@code type} and its nested classes, but not of subclasses.
   */
  private record Caller(Class<?> type, @Nullable String methodName) {
    boolean matchesFrame(StackFrame frame) {
      return methodName == null
          ? type.equals(frame.getDeclaringClass().getNestHost())
          : type.isAssignableFrom(frame.getDeclaringClass())
              && methodName.equals(frame.getMethodName());
    }
  }

  private static final String SECURITY_PACKAGE = "org.springframework.security.";

  private static final List<Caller> CALLERS =
      Stream.of(
              findCaller(SECURITY_PACKAGE + "authentication.AuthenticationManager", "authenticate"),
              findCaller(
                  SECURITY_PACKAGE + "authentication.AuthenticationProvider", "authenticate"),
              findCaller(
                  SECURITY_PACKAGE + "core.userdetails.UserDetailsService", "loadUserByUsername"),
              findCaller(SECURITY_PACKAGE + "web.authentication.RememberMeServices", "autoLogin"),
              findCaller(SECURITY_PACKAGE + "web.authentication.logout.LogoutHandler", "logout"),
              findCaller(
                  SECURITY_PACKAGE + "web.authentication.rememberme.AbstractRememberMeServices",
                  null),
              findCaller("org.springframework.session.jdbc.JdbcIndexedSessionRepository", null))
          .flatMap(callers -> callers)
          .toList();

  /** A lambda's frame with the name of the interface's method is hidden. */
  private static final StackWalker WALKER =
      StackWalker.getInstance(Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES));

  private UnshedCallers() {}

  /** Returns whether the current thread runs inside one of these callers. */
  static boolean isOnStack() {
    return !CALLERS.isEmpty()
        && WALKER.walk(frames -> frames.anyMatch(UnshedCallers::isUnshedCaller));
  }

  private static boolean isUnshedCaller(StackFrame frame) {
    return CALLERS.stream().anyMatch(caller -> caller.matchesFrame(frame));
  }

  private static Stream<Caller> findCaller(String className, @Nullable String methodName) {
    ClassLoader loader = UnshedCallers.class.getClassLoader();
    return ClassUtils.isPresent(className, loader)
        ? Stream.of(new Caller(ClassUtils.resolveClassName(className, loader), methodName))
        : Stream.empty();
  }
}
