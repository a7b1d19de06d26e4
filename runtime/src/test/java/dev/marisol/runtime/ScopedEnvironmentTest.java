package dev.marisol.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.runtime.rpc.RpcServer;
import dev.marisol.runtime.simulated.SimulatedWorld;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScopedEnvironmentTest {
  @Test
  void closeEndsTimersAndConnectionsPermanently() {
    SimulatedWorld world = new SimulatedWorld(1, 2);
    Environment server = world.getNode(1).start();
    new RpcServer(server.loop(), (request, context, responder) -> {}, () -> 0)
        .listen(server.transport());
    ScopedEnvironment scope = new ScopedEnvironment(world.getNode(0).start());
    RpcClient connected = new RpcClient(scope.getEnvironment(), 1);
    connected.connectIfIdle();
    world.runFor(SECONDS.toNanos(2));
    RpcClient connecting = new RpcClient(scope.getEnvironment(), 1);
    connecting.connectIfIdle();
    assertThat(connected.isDown()).isFalse();

    scope.close();
    world.runFor(SECONDS.toNanos(2));
    long eventCount = world.getEventCount();
    world.runFor(SECONDS.toNanos(10));

    assertThat(List.of(connected, connecting)).allMatch(RpcClient::isDown);
    assertThat(world.getEventCount()).isEqualTo(eventCount);
  }
}
