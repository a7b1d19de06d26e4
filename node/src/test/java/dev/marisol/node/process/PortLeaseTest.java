package dev.marisol.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PortLeaseTest {
  @Test
  void givesParallelLeasesDistinctPorts() throws IOException {
    List<Integer> ports = new ArrayList<>();
    try (PortLease first = new PortLease();
        PortLease second = new PortLease()) {
      while (ports.size() < 400) {
        ports.add(first.acquirePort());
        ports.add(second.acquirePort());
      }
    }

    PortRange ephemeral = PortRange.readEphemeralPorts();
    assertThat(ephemeral.last()).isGreaterThan(ephemeral.first());
    assertThat(ports).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"16384, 32767", "32768, 60999", "10000, 65535"})
  void avoidsTheEphemeralRange(int first, int last) throws IOException {
    try (PortLease lease = new PortLease(new PortRange(first, last))) {
      int port = lease.acquirePort();

      assertThat(port < first || port > last).as("port %d", port).isTrue();
    }
  }

  @Test
  void skipsPortOnWhichAnotherProgramListens() throws IOException {
    try (PortLease lease = new PortLease();
        ServerSocket other =
            new ServerSocket(lease.acquirePort() + 1, 1, InetAddress.getLoopbackAddress())) {
      assertThat(lease.acquirePort()).isGreaterThan(other.getLocalPort());
    }
  }

  @Test
  void consecutivePortsIncludeNoneOnWhichAnotherProgramListens() throws IOException {
    try (PortLease lease = new PortLease();
        ServerSocket other =
            new ServerSocket(lease.acquirePort() + 3, 1, InetAddress.getLoopbackAddress())) {
      int firstPort = lease.acquirePorts(40);
      assertThat(firstPort).isGreaterThan(other.getLocalPort());
      assertThat(lease.acquirePorts(40)).isGreaterThanOrEqualTo(firstPort + 40);
    }
  }
}
