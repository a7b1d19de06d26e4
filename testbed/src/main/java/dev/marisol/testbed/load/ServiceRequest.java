package dev.marisol.testbed.load;

import dev.marisol.runtime.Message;
import java.util.Map;

/** One request to a user's service. Its headers may hold secrets, so it never prints them. */
public record ServiceRequest(String method, String path, Map<String, String> headers, String body)
    implements Message {
  @Override
  public String toString() {
    return method + " " + path;
  }
}
