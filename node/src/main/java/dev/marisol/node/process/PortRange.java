package dev.marisol.node.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The ports from {@code first} to {@code last}, inclusive. */
record PortRange(int first, int last) {
  /**
   * Returns the ports that outgoing connections use: IANA's range, on a system other than Linux.
   */
  static PortRange readEphemeralPorts() throws IOException {
    Path file = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    if (!Files.exists(file)) {
      return new PortRange(49152, 65535);
    }
    // A sysctl file has to be read in one call, which Files.readString does not do.
    String[] bounds = Files.readAllLines(file).get(0).split("\\s+", -1);
    return new PortRange(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[1]));
  }
}
