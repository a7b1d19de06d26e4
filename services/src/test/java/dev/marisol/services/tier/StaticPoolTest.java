package dev.marisol.services.tier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.settings.ChainSettings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class StaticPoolTest {
  private static final int REQUEST_COUNT = 10_000;

  @Test
  void expiresItsQueueAndServesLaterRequests() {
    SimulatedWorld world = new SimulatedWorld(1, 1);
    var stage = new ChainSettings.Stage(0, 0, /* maxConcurrency= */ 1, SECONDS.toNanos(10));
    StaticPool pool = new StaticPool(stage, world.getNode(0).start().loop(), new Metrics());
    List<Runnable> completions = new ArrayList<>();
    RequestHandler handler =
        pool.wrap((request, context, responder) -> completions.add(() -> responder.reply(request)));
    List<Message> replies = new ArrayList<>();
    handler.handle(new ReadAvailability(0), RequestContext.DEFAULT, replies::add);
    handler.handle(new ReadAvailability(1), RequestContext.DEFAULT, replies::add);

    pool.expireQueue();
    handler.handle(new ReadAvailability(2), RequestContext.DEFAULT, replies::add);
    completions.get(0).run();
    completions.get(1).run();

    assertThat(replies)
        .containsExactly(Refusal.SHED, new ReadAvailability(0), new ReadAvailability(2));
  }

  @Test
  void refusesItsQueueInBatchesAndNewestFirstOnceDisabled() {
    SimulatedWorld world = new SimulatedWorld(1, 1);
    var stage = new ChainSettings.Stage(0, 0, /* maxConcurrency= */ 1, SECONDS.toNanos(10));
    StaticPool pool = new StaticPool(stage, world.getNode(0).start().loop(), new Metrics());
    RequestHandler handler = pool.wrap((request, context, responder) -> {});
    List<Integer> refusedKeys = new ArrayList<>();
    for (int key = 0; key < REQUEST_COUNT; key++) {
      ReadAvailability read = new ReadAvailability(key);
      handler.handle(
          read,
          RequestContext.DEFAULT,
          reply -> {
            assertThat(reply).isEqualTo(Refusal.SHED);
            refusedKeys.add(read.key());
          });
    }
    pool.setEnabled(false);
    world.runFor(MILLISECONDS.toNanos(10));
    assertThat(refusedKeys).hasSizeBetween(1, 500);
    world.runFor(SECONDS.toNanos(1));
    assertThat(refusedKeys)
        .hasSize(REQUEST_COUNT - 1)
        .isSortedAccordingTo(Comparator.reverseOrder());
  }
}
