package dev.marisol.controls.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.marisol.controls.ContextHeaders;
import dev.marisol.controls.Deadline;
import dev.marisol.controls.Mode;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.Timer;
import dev.marisol.controls.admission.ConcurrencyLimit;
import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.admission.WorkerGate;
import dev.marisol.controls.cache.CacheLoader;
import dev.marisol.controls.cache.KeyValueCacheStore;
import dev.marisol.controls.cache.LookAsideCache;
import dev.marisol.controls.cache.LookAsideCacheBuilder;
import dev.marisol.controls.fairness.ClientIdentity;
import dev.marisol.controls.fairness.ClientRanker;
import dev.marisol.controls.retry.RetryBudget;
import io.grpc.CallCredentials;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class InterceptorsTest {
  private static final MethodDescriptor<String, String> UNARY = createMethod(MethodType.UNARY);
  private static final MethodDescriptor<String, String> STREAM =
      createMethod(MethodType.SERVER_STREAMING);

  private static final MethodDescriptor<String, String> UPLOAD =
      createMethod(MethodType.CLIENT_STREAMING);

  private final WorkerGate gate =
      WorkerGate.builder()
          .limit(ConcurrencyLimit.ofFixed(1))
          .maxWaitingCount(1)
          .abandonedWorkTimeout(Duration.ofHours(1))
          .build();
  private final BlockingQueue<StreamObserver<String>> cancelledCalls = new LinkedBlockingQueue<>();
  private final RetryBudget budget = new RetryBudget(1, Duration.ofSeconds(1), () -> 0);
  private final BlockingQueue<RequestContext> seenContexts = new LinkedBlockingQueue<>();
  private final Semaphore completedCalls = new Semaphore(0);
  private final List<Status.Code> failureCodes = new ArrayList<>();
  private Server server;
  private SocketAddress address;
  private ManagedChannel channel;

  /** Closes a call whose message is "invalid", and keeps its other events from the service. */
  private final class ValidatingInterceptor implements ServerInterceptor {
    @Override
    public <RequestT, ReplyT> ServerCall.Listener<RequestT> interceptCall(
        ServerCall<RequestT, ReplyT> call,
        Metadata headers,
        ServerCallHandler<RequestT, ReplyT> next) {
      return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
        private boolean isRejected;

        @Override
        public void onMessage(RequestT message) {
          isRejected = message.equals("invalid");
          if (isRejected) {
            call.close(Status.INVALID_ARGUMENT, new Metadata());
          } else {
            super.onMessage(message);
          }
        }

        @Override
        public void onHalfClose() {
          if (!isRejected) {
            super.onHalfClose();
          }
        }

        @Override
        public void onComplete() {
          super.onComplete();
          completedCalls.release();
        }
      };
    }
  }

  @BeforeEach
  void startServer() throws IOException {
    startServer(gate, /* isDirect= */ false);
  }

  private void startServer(WorkerGate serverGate, boolean isDirect) throws IOException {
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    server =
        (isDirect ? builder.directExecutor() : builder)
            .addService(
                ServerServiceDefinition.builder("test")
                    .addMethod(UNARY, ServerCalls.asyncUnaryCall(this::handleRequest))
                    .addMethod(
                        UPLOAD,
                        ServerCalls.asyncClientStreamingCall(
                            observer -> {
                              throw new ShedException(ShedReason.QUEUE_DELAY);
                            }))
                    .addMethod(STREAM, ServerCalls.asyncServerStreamingCall(this::handleRequest))
                    .build())
            .intercept(new ValidatingInterceptor())
            .intercept(
                new AdmissionInterceptor(
                        serverGate, new ContextHeaders(Duration.ofMinutes(5), true))
                    .withFairness(new ClientRanker(), new ClientIdentity("user", null)))
            .build()
            .start();
    address = server.getListenSockets().get(0);
    channel =
        NettyChannelBuilder.forAddress(address)
            .usePlaintext()
            .intercept(new PropagationInterceptor(budget))
            .build();
  }

  @AfterEach
  void stopServer() throws InterruptedException {
    channel.shutdownNow();
    server.shutdownNow().awaitTermination();
  }

  @Test
  void contextCrossesTheHopAndOnlyFirstAttemptsEarnCredit() throws Exception {
    sendRequest("reply").get();
    assertThat(seenContexts.take().isRetry()).isFalse();

    new RequestContext(Deadline.after(Duration.ofSeconds(50)), Priority.CRITICAL, true)
        .runTask(() -> assertThat(sendRequest("reply")).succeedsWithin(Duration.ofSeconds(50)));

    RequestContext context = seenContexts.take();
    assertThat(context.deadline().getTimeoutNanos()).isBetween(1L, TimeUnit.SECONDS.toNanos(50));
    assertThat(context.priority()).isEqualTo(Priority.CRITICAL);
    assertThat(context.isRetry()).isTrue();
    assertThat(budget.getCredit()).isEqualTo(1);
  }

  @Test
  void demotesHeavyClient() throws Exception {
    sendWithHeader("user", "person");
    for (int index = 0; index < 2 * ClientRanker.DEFAULT_BURST_COUNT; index++) {
      sendWithHeader("user", "bot");
    }
    seenContexts.clear();

    sendWithHeader("user", "bot");
    sendWithHeader("user", "person");

    assertThat(seenContexts.take().priority().isDemoted()).isTrue();
    assertThat(seenContexts.take().priority().isDemoted()).isFalse();
  }

  @Test
  void shedsWithAReasonAndRemovesACancelledCallFromTheQueue() throws Exception {
    Permit holder = gate.acquire(RequestContext.DEFAULT);
    Future<String> waiter = sendRequest("reply");
    while (gate.getWaitingCount() == 0) {
      Thread.sleep(1);
    }

    Throwable failure = catchThrowable(sendRequest("reply")::get);
    assertThat(Status.fromThrowable(failure).getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    assertThat(Status.fromThrowable(failure).getDescription()).isEqualTo("shed: queue_full");
    assertThat(
            GrpcHeaders.getValue(Status.trailersFromThrowable(failure), GrpcHeaders.RETRY_PUSHBACK))
        .isEqualTo("-1");

    waiter.cancel(true);
    while (gate.getWaitingCount() > 0) {
      Thread.sleep(1);
    }
    holder.close();
    assertWorkerIsReleased();
    assertThat(seenContexts).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "reply,OK",
    "fail,NOT_FOUND",
    "throw,UNKNOWN",
    "shed,RESOURCE_EXHAUSTED",
    "shed-after-call,UNKNOWN",
    "async-shed,RESOURCE_EXHAUSTED"
  })
  void releasesTheWorkerOnEveryOutcome(String request, Status.Code expected) throws Exception {
    Throwable failure = catchThrowable(sendRequest(request)::get);

    assertThat(failure == null ? Status.Code.OK : Status.fromThrowable(failure).getCode())
        .isEqualTo(expected);
    assertWorkerIsReleased();
  }

  @Test
  void callThatAnInterceptorRejectsHoldsNoWorker() throws Exception {
    for (int index = 0; index < 20; index++) {
      assertThat(Status.fromThrowable(catchThrowable(sendRequest("invalid")::get)).getCode())
          .isEqualTo(Status.Code.INVALID_ARGUMENT);
      completedCalls.acquire();
      assertThat(gate.getRunningCount()).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({",OK", "3600,OK", "9,RESOURCE_EXHAUSTED"})
  void openCallsAreAStallOnlyIfTheirDeadlineIsTooShortForALongPoll(
      @Nullable Long deadlineSeconds, Status.Code expected) throws Exception {
    AtomicLong nowNanos = new AtomicLong();
    Scheduler steppedClock =
        new Scheduler() {
          @Override
          public long nanoTime() {
            return nowNanos.addAndGet(1000);
          }

          @Override
          public Timer schedule(long delayNanos, Runnable task) {
            return () -> {};
          }
        };
    stopServer();
    // On one thread, each handler has returned before the next call is admitted.
    startServer(WorkerGate.builder().scheduler(steppedClock).build(), /* isDirect= */ true);
    CallOptions options =
        deadlineSeconds == null
            ? CallOptions.DEFAULT
            : CallOptions.DEFAULT.withDeadlineAfter(deadlineSeconds, TimeUnit.SECONDS);
    sendRequest("reply").get();
    seenContexts.take();
    for (int index = 0; index < 31; index++) {
      nowNanos.addAndGet(index == 30 ? TimeUnit.MINUTES.toNanos(6) : 0);
      var unused = ClientCalls.futureUnaryCall(channel.newCall(UNARY, options), "ignore");
      seenContexts.take();
    }

    Throwable failure = catchThrowable(sendRequest("reply")::get);

    assertThat(failure == null ? Status.Code.OK : Status.fromThrowable(failure).getCode())
        .isEqualTo(expected);
  }

  @Test
  void shedInsideAStreamGetsTheShedStatus() {
    Throwable failure =
        catchThrowable(
            ClientCalls.blockingServerStreamingCall(channel, STREAM, CallOptions.DEFAULT, "shed")
                ::next);

    assertThat(Status.fromThrowable(failure).getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
  }

  @Test
  void shedAtTheStartOfAClientStreamGetsTheShedStatus() {
    Throwable failure =
        catchThrowable(
            () -> ClientCalls.blockingUnaryCall(channel, UPLOAD, CallOptions.DEFAULT, "part"));

    assertThat(Status.fromThrowable(failure).getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
  }

  @Test
  void holdsTheWorkerOfACancelledCallUntilItsWorkEnds() throws Exception {
    Future<String> reply = sendRequest("ignore");
    seenContexts.take();
    assertThat(gate.getRunningCount()).isEqualTo(1);

    reply.cancel(true);
    StreamObserver<String> observer = cancelledCalls.take();

    assertThat(gate.getRunningCount()).isEqualTo(1);
    observer.onNext("late");
    observer.onCompleted();

    assertWorkerIsReleased();
  }

  @Test
  void streamNeedsNoWorkerAndGetsNoDefaultDeadline() throws Exception {
    gate.acquire(RequestContext.DEFAULT);

    assertThat(
            ClientCalls.blockingServerStreamingCall(channel, STREAM, CallOptions.DEFAULT, "reply"))
        .toIterable()
        .containsExactly("reply");
    assertThat(seenContexts.take().deadline()).isSameAs(Deadline.NONE);
  }

  @Test
  void attemptOfAGrpcRetryPolicyIsMarkedAsARetry() throws Exception {
    sendWithHeader(GrpcHeaders.PREVIOUS_ATTEMPTS, "1");

    assertThat(seenContexts.take().isRetry()).isTrue();
  }

  @Test
  void refusesAMalformedHeader() {
    Throwable failure = catchThrowable(() -> sendWithHeader(ContextHeaders.RETRY_HEADER, "many"));

    assertThat(Status.fromThrowable(failure).getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
  }

  @Test
  void retryBudgetBoundsTheRetryPolicyOfTheChannel() {
    RetryBudget smallBudget = new RetryBudget(0.05, Duration.ofSeconds(1), () -> 0);

    sendWithRetryPolicy(smallBudget, "unavailable", 200);

    assertThat(seenContexts).hasSizeBetween(209, 210);
    assertThat(smallBudget.getGrantedCount()).isEqualTo(seenContexts.size() - 200);
  }

  @Test
  void failureThatThePolicyDoesNotRetryCostsNoCredit() {
    sendWithRetryPolicy(budget, "fail", 10);

    assertThat(budget.getCredit()).isEqualTo(10);
  }

  @Test
  void observingBudgetLetsTheRetryPolicyRun() {
    budget.setMode(Mode.OBSERVE_ONLY);

    sendWithRetryPolicy(budget, "unavailable", 10);

    assertThat(seenContexts).hasSize(40);
    assertThat(budget.getDeniedCount()).isEqualTo(20);
  }

  @Test
  void failuresThatThePolicyDoesNotRetryLeaveRetryThrottlingAlone() {
    RetryBudget smallBudget = new RetryBudget(0.05, Duration.ofSeconds(1), () -> 0);
    List<String> requests = new ArrayList<>(Collections.nCopies(25, "fail"));
    requests.add("unavailable");

    sendWithRetryPolicy(
        smallBudget,
        Map.of("retryThrottling", Map.of("maxTokens", 10.0, "tokenRatio", 0.1)),
        requests);

    assertThat(seenContexts).hasSize(requests.size() + 1);
  }

  @Test
  void anyOtherRetriedStatusIsLearnedFromOneRetry() {
    sendWithRetryPolicy(new RetryBudget(0.05, Duration.ofSeconds(1), () -> 0), "aborted", 200);

    assertThat(seenContexts).hasSizeBetween(210, 211);
  }

  @Test
  void firstRetryOfAnUnknownStatusNeedsCredit() {
    sendWithRetryPolicy(new RetryBudget(0), "aborted", 1);

    assertThat(seenContexts).hasSize(1);
    assertThat(failureCodes).containsExactly(Status.Code.ABORTED);
  }

  @Test
  void retryOfAnAttemptWithoutTrailersNeedsCredit() throws InterruptedException {
    server.shutdownNow().awaitTermination();
    RetryBudget emptyBudget = new RetryBudget(0);

    sendWithRetryPolicy(emptyBudget, "reply", 1);

    assertThat(emptyBudget.getDeniedCount()).isOne();
    assertThat(failureCodes).containsExactly(Status.Code.UNAVAILABLE);
  }

  @Test
  void hedgeNeedsCredit() throws InterruptedException {
    RetryBudget emptyBudget = new RetryBudget(0);
    ManagedChannel hedging = createHedgingChannel(emptyBudget);
    try {
      Future<String> call =
          ClientCalls.futureUnaryCall(hedging.newCall(STREAM, CallOptions.DEFAULT), "ignore");
      seenContexts.take();
      while (emptyBudget.getDeniedCount() < 2) {
        Thread.sleep(1);
      }

      assertThat(seenContexts.poll(1, TimeUnit.SECONDS)).isNull();
      call.cancel(true);
      assertThat(hedging.shutdown().awaitTermination(50, TimeUnit.SECONDS)).isTrue();
    } finally {
      hedging.shutdownNow();
    }
  }

  @Test
  void hedgeWithCreditIsSentWithTheCallersCredentials() throws InterruptedException {
    CallCredentials credentials =
        new CallCredentials() {
          @Override
          public void applyRequestMetadata(
              RequestInfo info, Executor executor, MetadataApplier applier) {
            Metadata headers = new Metadata();
            GrpcHeaders.setValue(headers, "Request-Priority", "9");
            applier.apply(headers);
          }
        };
    ManagedChannel hedging = createHedgingChannel(budget);
    try {
      var unused =
          ClientCalls.futureUnaryCall(
              hedging.newCall(STREAM, CallOptions.DEFAULT.withCallCredentials(credentials)),
              "ignore");

      assertThat(List.of(seenContexts.take(), seenContexts.take()))
          .allMatch(context -> context.priority().level() == 9);
    } finally {
      hedging.shutdownNow();
    }
  }

  @ParameterizedTest
  @CsvSource({"reply,OK", "fail,NOT_FOUND", "aborted,ABORTED"})
  void callWithDeniedHedgesEndsWithItsOnlyAttempt(String request, Status.Code expected) {
    for (int index = 0; index < 20; index++) {
      ManagedChannel hedging = createHedgingChannel(new RetryBudget(0));
      try {
        Throwable failure =
            catchThrowable(
                () -> ClientCalls.blockingUnaryCall(hedging, STREAM, CallOptions.DEFAULT, request));

        assertThat(failure == null ? Status.Code.OK : Status.fromThrowable(failure).getCode())
            .isEqualTo(expected);
      } finally {
        hedging.shutdownNow();
      }
    }
    assertThat(seenContexts).hasSize(20);
  }

  @Test
  void requestWithoutADeadlineGivesItsCallsNone() {
    List<CallOptions> sentOptions = new ArrayList<>();
    ClientInterceptor recorder =
        new ClientInterceptor() {
          @Override
          public <RequestT, ReplyT> ClientCall<RequestT, ReplyT> interceptCall(
              MethodDescriptor<RequestT, ReplyT> method, CallOptions options, Channel next) {
            sentOptions.add(options);
            return next.newCall(method, options);
          }
        };
    Deadline started = Deadline.of(() -> 1, 0, Deadline.NEVER);

    try (RequestContext.Scope unused = RequestContext.DEFAULT.withDeadline(started).attach()) {
      new PropagationInterceptor(new RetryBudget(0.1))
          .interceptCall(
              UNARY, CallOptions.DEFAULT, ClientInterceptors.intercept(channel, recorder));
    }

    assertThat(sentOptions.get(0).getDeadline()).isNull();
  }

  @Test
  @ExpectedToFail(
      value =
          "A gRPC call is cancelled at loadTimeout, since hung calls would otherwise accumulate",
      withExceptions = AssertionError.class)
  void loadThatIsSlowerThanLoadTimeoutIsStored() throws Exception {
    CompletableFuture<String> load = new CompletableFuture<>();
    List<Context> loadContexts = new ArrayList<>();
    LookAsideCache<String, String> cache =
        createCacheBuilder(createCancellableLoader(load, loadContexts))
            .ttl(Duration.ofMinutes(1))
            .loadTimeout(Duration.ofMillis(20))
            .build();

    assertThat(catchThrowable(() -> cache.get("a"))).isInstanceOf(ShedException.class);
    Thread.sleep(200);
    load.complete("value");

    assertThat(cache.getAsync("a", RequestContext.DEFAULT))
        .isCompletedWithValueMatching(entry -> entry.value().equals("value"));
    assertThat(loadContexts).hasSize(1);
  }

  @Test
  void hungBlockingLoadIsCancelledAtLoadTimeout() {
    CompletableFuture<String> load = new CompletableFuture<>();
    CacheLoader<String, String> loader = createCancellableLoader(load, new ArrayList<>());
    LookAsideCache<String, String> cache =
        createCacheBuilder(
                CacheLoader.blocking(
                    task -> new Thread(task).start(),
                    key -> loader.load(key, RequestContext.DEFAULT).toCompletableFuture().join()))
            .loadTimeout(Duration.ofMillis(300))
            .build();

    var unused = cache.getAsync("a", RequestContext.DEFAULT);

    try {
      assertThat(load.handle((value, failure) -> String.valueOf(failure)))
          .succeedsWithin(Duration.ofSeconds(5))
          .asString()
          .contains("DEADLINE_EXCEEDED");
    } finally {
      load.complete("value");
    }
  }

  @ParameterizedTest
  @CsvSource({"300, 300000", "300, 20"})
  void hungLoadIsCancelledAtLoadTimeout(int timeoutMillis, int stalenessMillis) {
    CompletableFuture<String> load = new CompletableFuture<>();
    LookAsideCache<String, String> cache =
        createCacheBuilder(createCancellableLoader(load, new ArrayList<>()))
            .loadTimeout(Duration.ofMillis(timeoutMillis))
            .maxStaleness(Duration.ofMillis(stalenessMillis))
            .build();
    long startNanos = System.nanoTime();

    var unused = cache.getAsync("a", RequestContext.DEFAULT);

    assertThat(load)
        .failsWithin(Duration.ofSeconds(5))
        .withThrowableThat()
        .withMessageContaining("DEADLINE_EXCEEDED");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(300));
  }

  @Test
  void callbacksHaveTheGrpcContextOfTheirOwnCall() throws Exception {
    Context.Key<String> user = Context.key("user");
    Context first = Context.current().withValue(user, "first");
    Context second = Context.current().withValue(user, "second");
    CompletableFuture<String> load = new CompletableFuture<>();
    LookAsideCache<String, String> cache = createCache((key, context) -> load);
    Permit holder = gate.acquire(RequestContext.DEFAULT);
    var unused = first.call(() -> cache.getAsync("a", RequestContext.DEFAULT));
    CompletableFuture<Context> permitContext =
        second.call(
            () -> gate.acquireAsync(RequestContext.DEFAULT).thenApply(permit -> Context.current()));
    CompletableFuture<Context> readContext =
        second.call(
            () ->
                cache.getAsync("a", RequestContext.DEFAULT).thenApply(entry -> Context.current()));

    first.run(
        () -> {
          holder.close();
          load.complete("value");
          assertThat(Context.current()).isSameAs(first);
        });

    assertThat(permitContext).isCompletedWithValue(second);
    assertThat(readContext).isCompletedWithValue(second);
  }

  /** A loader may open a stream that outlasts its load. */
  @Test
  void contextOfAFinishedLoadIsNotCancelledOrPassedToItsCallers() {
    CompletableFuture<String> load = new CompletableFuture<>();
    List<Context> contexts = new ArrayList<>();
    List<Runnable> timers = new ArrayList<>();
    Scheduler scheduler =
        new Scheduler() {
          @Override
          public long nanoTime() {
            return System.nanoTime();
          }

          @Override
          public Timer schedule(long delayNanos, Runnable task) {
            timers.add(task);
            return () -> timers.remove(task);
          }
        };
    LookAsideCache<String, String> cache =
        createCacheBuilder(createCancellableLoader(load, contexts)).scheduler(scheduler).build();
    var unused =
        cache.getAsync("a", RequestContext.DEFAULT).thenRun(() -> contexts.add(Context.current()));
    List<Runnable> loadTimers = List.copyOf(timers);

    contexts.get(0).run(() -> load.complete("value"));

    assertThat(timers).isEmpty();
    assertThat(contexts.get(0).isCancelled()).isFalse();
    assertThat(contexts.get(0).getDeadline()).isNull();
    loadTimers.forEach(Runnable::run);
    assertThat(contexts.get(0).isCancelled()).as("after a timer that was already due").isTrue();
    assertThat(contexts.get(1).isCancelled()).as("the continuation's cancellation").isFalse();
  }

  /** Returns a loader whose {@code load} fails with its gRPC context, as a call does. */
  private static CacheLoader<String, String> createCancellableLoader(
      CompletableFuture<String> load, List<Context> loadContexts) {
    return (key, context) -> {
      loadContexts.add(Context.current());
      Context.current()
          .addListener(
              cancelled ->
                  load.completeExceptionally(
                      Contexts.statusFromCancelled(cancelled).asRuntimeException()),
              Runnable::run);
      return load;
    };
  }

  @ParameterizedTest
  @CsvSource({
    "CANCELLED,true",
    "DEADLINE_EXCEEDED,true",
    "RESOURCE_EXHAUSTED,true",
    "UNAVAILABLE,true",
    "NOT_FOUND,false"
  })
  void expiredEntryOutlastsOnlyATransientStatus(Status.Code code, boolean isTransient) {
    AtomicLong loadCount = new AtomicLong();
    LookAsideCache<String, String> cache =
        createCache(
            (key, context) ->
                loadCount.getAndIncrement() == 0
                    ? CompletableFuture.completedFuture("value")
                    : CompletableFuture.failedFuture(code.toStatus().asRuntimeException()));
    cache.get("a");

    assertThat(catchThrowable(() -> cache.get("a")) == null).isEqualTo(isTransient);
    assertThat(loadCount).hasValue(2);
  }

  /** Returns a cache whose entries expire at once, and whose loads have 2 minutes. */
  private static LookAsideCache<String, String> createCache(CacheLoader<String, String> loader) {
    return createCacheBuilder(loader).build();
  }

  private static LookAsideCacheBuilder<String, String> createCacheBuilder(
      CacheLoader<String, String> loader) {
    Map<String, String> texts = new HashMap<>();
    return LookAsideCache.builder(
            new KeyValueCacheStore<String, String>(
                key -> CompletableFuture.completedFuture(texts.get(key)),
                texts::put,
                value -> value,
                text -> text),
            loader)
        .ttl(Duration.ofNanos(1))
        .maxStaleness(Duration.ofMinutes(1))
        .loadTimeout(Duration.ofMinutes(2));
  }

  @Test
  void endOfOneCallerDoesNotCancelASharedLoad() {
    List<Context> loadContexts = new ArrayList<>();
    LookAsideCache<String, String> cache =
        createCache(
            (key, context) -> {
              loadContexts.add(Context.current());
              return CompletableFuture.completedFuture("value");
            });

    try (Context.CancellableContext caller = Context.current().withCancellation()) {
      caller.run(() -> cache.get("a"));
    }

    assertThat(loadContexts).singleElement().matches(context -> !context.isCancelled());
  }

  private ManagedChannel createHedgingChannel(RetryBudget retryBudget) {
    Map<String, ?> policy =
        Map.of("maxAttempts", 3.0, "hedgingDelay", "0s", "nonFatalStatusCodes", List.of("ABORTED"));
    Map<String, ?> methodConfig =
        Map.of("name", List.of(Map.of("service", "test")), "hedgingPolicy", policy);
    return NettyChannelBuilder.forAddress(address)
        .usePlaintext()
        .defaultServiceConfig(Map.of("methodConfig", List.of(methodConfig)))
        .intercept(new PropagationInterceptor(retryBudget))
        .build();
  }

  private void sendWithRetryPolicy(RetryBudget retryBudget, String request, int callCount) {
    sendWithRetryPolicy(retryBudget, Map.of(), Collections.nCopies(callCount, request));
  }

  private void sendWithRetryPolicy(
      RetryBudget retryBudget, Map<String, ?> otherConfig, List<String> requests) {
    Map<String, ?> policy =
        Map.of(
            "maxAttempts",
            4.0,
            "initialBackoff",
            "0.001s",
            "maxBackoff",
            "0.001s",
            "backoffMultiplier",
            1.0,
            "retryableStatusCodes",
            List.of("UNAVAILABLE", "ABORTED"));
    Map<String, ?> methodConfig =
        Map.of("name", List.of(Map.of("service", "test")), "retryPolicy", policy);
    Map<String, Object> config = new HashMap<>(otherConfig);
    config.put("methodConfig", List.of(methodConfig));
    ManagedChannel retrying =
        NettyChannelBuilder.forAddress(address)
            .usePlaintext()
            .defaultServiceConfig(config)
            .intercept(new PropagationInterceptor(retryBudget))
            .build();
    try {
      for (String request : requests) {
        Throwable failure =
            catchThrowable(
                () -> ClientCalls.blockingUnaryCall(retrying, UNARY, CallOptions.DEFAULT, request));
        assertThat(failure).isNotNull();
        failureCodes.add(Status.fromThrowable(failure).getCode());
      }
    } finally {
      retrying.shutdownNow();
    }
  }

  private void sendWithHeader(String name, String value) {
    Metadata headers = new Metadata();
    GrpcHeaders.setValue(headers, name, value);
    Channel intercepted =
        ClientInterceptors.intercept(channel, MetadataUtils.newAttachHeadersInterceptor(headers));
    ClientCalls.blockingUnaryCall(intercepted, UNARY, CallOptions.DEFAULT, "reply");
  }

  private void assertWorkerIsReleased() throws InterruptedException {
    while (gate.getWaitingCount() > 0) {
      Thread.sleep(1);
    }
    // Blocks until the only worker is free.
    assertThat(gate.acquire(RequestContext.DEFAULT).isGranted()).isTrue();
    assertThat(gate.getRunningCount()).isEqualTo(1);
  }

  private Future<String> sendRequest(String request) {
    return ClientCalls.futureUnaryCall(channel.newCall(UNARY, CallOptions.DEFAULT), request);
  }

  private void handleRequest(String request, StreamObserver<String> observer) {
    ((ServerCallStreamObserver<String>) observer)
        .setOnCancelHandler(() -> cancelledCalls.add(observer));
    seenContexts.add(RequestContext.getCurrent());
    switch (request) {
      case "reply" -> {
        observer.onNext(request);
        observer.onCompleted();
      }
      case "fail" -> observer.onError(Status.NOT_FOUND.asException());
      case "unavailable" -> observer.onError(Status.UNAVAILABLE.asException());
      case "aborted" -> observer.onError(Status.ABORTED.asException());
      case "shed" -> throw new ShedException(ShedReason.QUEUE_DELAY);
      case "async-shed" -> observer.onError(new ShedException(ShedReason.QUEUE_DELAY));
      case "shed-after-call" -> {
        try {
          new WorkerGate().runCall(() -> request);
        } catch (InterruptedException interrupt) {
          throw new IllegalStateException(interrupt);
        }
        throw new ShedException(ShedReason.QUEUE_DELAY);
      }
      case "throw" -> throw new IllegalStateException("planned failure");
      default -> {}
    }
  }

  private static MethodDescriptor<String, String> createMethod(MethodType type) {
    MethodDescriptor.Marshaller<String> marshaller =
        new MethodDescriptor.Marshaller<>() {
          @Override
          public InputStream stream(String value) {
            return new ByteArrayInputStream(value.getBytes(StandardCharsets.UTF_8));
          }

          @Override
          public String parse(InputStream stream) {
            try {
              return new String(stream.readAllBytes(), StandardCharsets.UTF_8);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        };
    return MethodDescriptor.newBuilder(marshaller, marshaller)
        .setType(type)
        .setFullMethodName("test/" + type)
        .build();
  }
}
