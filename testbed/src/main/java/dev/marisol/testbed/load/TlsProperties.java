package dev.marisol.testbed.load;

import java.util.List;
import java.util.Map;

/**
 * Passes this JVM's TLS system properties, which may include passwords, to child JVMs. They travel
 * in variables of their own, since a JVM prints the options that it takes from its environment.
 */
public final class TlsProperties {
  private static final String PROPERTY_PREFIX = "javax.net.ssl.";
  private static final String VARIABLE_PREFIX = "MARISOL_TLS_";
  private static final List<String> PRINTED_VARIABLES =
      List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

  private TlsProperties() {}

  /** Changes the environment of a child, which then calls {@link #importProperties}. */
  public static void exportProperties(Map<String, String> environment) {
    environment
        .entrySet()
        .removeIf(
            variable ->
                PRINTED_VARIABLES.contains(variable.getKey())
                    && variable.getValue().contains(PROPERTY_PREFIX));
    for (String name : listNames()) {
      environment.put(name.replace(PROPERTY_PREFIX, VARIABLE_PREFIX), System.getProperty(name));
    }
  }

  static void importProperties() {
    System.getenv()
        .forEach(
            (name, value) -> {
              if (name.startsWith(VARIABLE_PREFIX)) {
                System.setProperty(name.replace(VARIABLE_PREFIX, PROPERTY_PREFIX), value);
              }
            });
  }

  public static List<String> listPasswords() {
    return listNames().stream()
        .filter(name -> name.endsWith("Password"))
        .map(System::getProperty)
        .filter(password -> !password.isEmpty())
        .toList();
  }

  private static List<String> listNames() {
    return System.getProperties().stringPropertyNames().stream()
        .filter(name -> name.startsWith(PROPERTY_PREFIX))
        .toList();
  }
}
