package dev.marisol.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.epoll.Epoll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Without epoll, sockets work but cannot detect a real partition. */
class NativeTransportTest {
  @ParameterizedTest
  @ValueSource(strings = {"x86_64", "aarch_64"})
  void libraryShipsForEachArchitecture(String architecture) {
    String path = "/META-INF/native/libnetty_transport_native_epoll_" + architecture + ".so";

    assertThat(Epoll.class.getResource(path)).isNotNull();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void libraryLoadsOnThisHost() {
    assertThat(Epoll.unavailabilityCause()).isNull();
  }
}
