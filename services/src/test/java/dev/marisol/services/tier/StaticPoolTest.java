package dev.marisol.services.tier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Connection;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Frame;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.runtime.rpc.RpcResponder;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.settings.ChainSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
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
        pool.createServicePool()
            .wrap((request, context, responder) -> completions.add(() -> responder.reply(request)));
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
    RequestHandler handler = pool.createServicePool().wrap((request, context, responder) -> {});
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

  @Test
  void restoresEachQueuedRequestWithItsContextAndCallerAsTheRingGrowsAndWraps() {
    EventLoop loop = new SimulatedWorld(1, 1).getNode(0).start().loop();
    List<Object> received = new ArrayList<>();
    Queue<Runnable> completions = new ArrayDeque<>();
    RequestHandler handler =
        createSingleSlotPool(loop)
            .wrap(
                (request, context, responder) -> {
                  received.add(describeRequest(request, context));
                  completions.add(() -> responder.reply(request));
                });
    List<Object> replies = new ArrayList<>();
    var channel = new RpcResponder.ReplyChannel(createConnection(replies), () -> 7);
    SplittableRandom random = new SplittableRandom(1);
    List<Object> expectedRequests = new ArrayList<>();
    List<Object> expectedReplies = new ArrayList<>();
    for (int key = 1; key < 1000; key++) {
      Message request =
          random.nextBoolean()
              ? new ReadAvailability(key, 1f / key, 0)
              : new BookSeat(key, "id", key, 0);
      RequestContext context =
          new RequestContext(
              random.nextBoolean() ? Deadline.NONE : Deadline.of(loop, -key, 2L * key),
              new Priority(random.nextInt(256)),
              random.nextBoolean());
      boolean isRpc = random.nextBoolean();
      expectedRequests.add(describeRequest(request, context));
      expectedReplies.add(isRpc ? new Frame.Reply(key, 7, -key, request) : request);
      handler.handle(
          request, context, isRpc ? new RpcResponder(channel, key, -key, 0) : replies::add);
      while (!completions.isEmpty() && (random.nextInt(3) == 0 || key == 999)) {
        completions.remove().run();
      }
    }

    assertThat(received).isEqualTo(expectedRequests);
    assertThat(replies).isEqualTo(expectedReplies);
  }

  @Test
  void isIdleOnlyOnceItsQueuedRequestsHaveRepliesAndRejectsASecondReply() {
    ConcurrencyPool pool = createSingleSlotPool(new SimulatedWorld(1, 1).getNode(0).start().loop());
    List<Responder> responders = new ArrayList<>();
    RequestHandler handler = pool.wrap((request, context, responder) -> responders.add(responder));
    List<String> events = new ArrayList<>();
    for (int key = 0; key < 2; key++) {
      handler.handle(
          new ReadAvailability(key), RequestContext.DEFAULT, reply -> events.add("reply"));
    }
    pool.runWhenIdle(() -> events.add("idle"));
    responders.get(0).reply(Refusal.SHED);
    responders.get(1).reply(Refusal.SHED);

    assertThatThrownBy(() -> responders.get(1).reply(Refusal.SHED))
        .hasMessage("a request got a second reply");
    assertThat(events).containsExactly("reply", "reply", "idle");
  }

  private static ConcurrencyPool createSingleSlotPool(EventLoop loop) {
    var stage = new ChainSettings.Stage(0, 0, /* maxConcurrency= */ 1, SECONDS.toNanos(10));
    return new StaticPool(stage, loop, new Metrics()).createServicePool();
  }

  private static List<Object> describeRequest(Message request, RequestContext context) {
    return List.of(
        request,
        context.priority(),
        context.isRetry(),
        context.deadline().getElapsedNanos(),
        context.deadline().getExpiryNanos());
  }

  private static Connection createConnection(List<Object> frames) {
    return new Connection() {
      @Override
      public void send(Frame frame) {
        frames.add(frame);
      }

      @Override
      public void close() {}
    };
  }
}
