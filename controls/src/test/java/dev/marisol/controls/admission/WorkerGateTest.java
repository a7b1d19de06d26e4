package dev.marisol.controls.admission;

import static dev.marisol.controls.RequestContext.DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Mode;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Threads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class WorkerGateTest {

  private final ManualClock clock = new ManualClock();

  private final WorkerGate gate =
      WorkerGate.builder()
          .limit(ConcurrencyLimit.ofFixed(1))
          .maxWaitingCount(5)
          .scheduler(clock)
          .build();
  private final List<Integer> startOrder = new CopyOnWriteArrayList<>();
  private final List<FutureTask<Boolean>> waiters = new ArrayList<>();

  @Test
  void startsWaitersInArrivalOrderAndReservesRoomForCriticalOnes() throws Exception {
    RequestContext critical = DEFAULT.withPriority(Priority.CRITICAL);
    Permit holder = gate.acquire(DEFAULT);
    for (int index = 0; index < 4; index++) {
      startWaiter(DEFAULT);
    }

    assertThat(gate.acquire(DEFAULT).getShedReason()).isEqualTo(ShedReason.QUEUE_FULL);
    startWaiter(critical);
    assertThat(gate.acquire(critical).getShedReason()).isEqualTo(ShedReason.QUEUE_FULL);
    holder.close();
    for (FutureTask<Boolean> waiter : waiters) {
      assertThat(waiter.get()).isTrue();
    }
    assertThat(startOrder).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void countsAWaiterThatExpiresOnlyAsShed() throws Exception {
    gate.acquire(DEFAULT);
    CompletableFuture<Permit> decision =
        gate.acquireAsync(DEFAULT.withDeadline(clock.createDeadline(Duration.ofMillis(50))));

    clock.advance(Duration.ofMillis(50));

    assertThat(decision.get().getShedReason()).isEqualTo(ShedReason.DEADLINE_EXPIRED);
    assertThat(gate.getAdmittedCount()).isEqualTo(1);
    assertThat(gate.getShedCount(ShedReason.DEADLINE_EXPIRED)).isEqualTo(1);
    assertThat(gate.getWaitingCount()).isZero();
  }

  @Test
  void refusesAWaiterWithoutADeadlineAfterThirtySeconds() throws Exception {
    gate.acquire(DEFAULT);
    CompletableFuture<Permit> decision = gate.acquireAsync(DEFAULT);

    clock.advance(Duration.ofSeconds(30));

    assertThat(decision)
        .isCompletedWithValueMatching(permit -> permit.getShedReason() == ShedReason.QUEUE_DELAY);
  }

  @Test
  void nestedCallNeedsNoSecondPermit() throws Exception {
    assertThat(gate.<Integer, Exception>runCall(() -> gate.runCall(gate::getRunningCount))).isOne();
    assertThat(gate.getRunningCount()).isZero();
  }

  @Test
  void independentTasksOfOneThreadEachNeedAPermit() {
    Executor executor = RequestContext.wrapExecutor(Runnable::run);
    executor.execute(() -> CurrentPermit.recordPermit(gate.acquireAsync(DEFAULT).join()));

    executor.execute(() -> assertThat(gate.acquireAsync(DEFAULT)).isNotDone());
  }

  @Test
  void continuationOfAWaiterRunsInItsOwnContext() throws Exception {
    Permit holder = gate.acquire(DEFAULT);
    RequestContext waiterContext = DEFAULT.asRetry();
    CompletableFuture<RequestContext> seenContext;
    try (RequestContext.Scope unused = waiterContext.attach()) {
      seenContext =
          gate.acquireAsync(waiterContext)
              .thenApplyAsync(
                  permit -> RequestContext.getCurrent(),
                  RequestContext.wrapExecutor(Runnable::run));
    }

    DEFAULT.withPriority(Priority.CRITICAL).runTask(holder::close);

    assertThat(seenContext).isCompletedWithValue(waiterContext);
  }

  @Test
  void parallelTasksOfOneRequestEachNeedAPermit() {
    try (RequestContext.Scope unused = CurrentPermit.attach(UntrackedPermit.GRANTED)) {
      assertThat(acquireInTask(gate)).isDone();
      assertThat(acquireInTask(gate)).isNotDone();
    }
  }

  @Test
  void holderSharesItsWorkerWithOneTaskAtATime() throws Exception {
    Permit holder = gate.acquire(DEFAULT);
    try (RequestContext.Scope unused = captureIdleHolder(holder).get()) {
      CompletableFuture<Permit> first = acquireInTask(gate);
      CompletableFuture<Permit> second = acquireInTask(gate);
      CompletableFuture<Permit> third = acquireInTask(gate);
      assertThat(second).isNotDone();

      first.get().close();
      assertThat(second).isCompletedWithValueMatching(Permit::isGranted);
      holder.close();
      assertThat(third).isNotDone();
      second.get().close();
      third.get().close();
    }

    assertThat(gate.getRunningCount() + gate.getWaitingCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void taskUsesThePermitThatItsSubmitterAcquiredLater(int maxLimit) throws Exception {
    WorkerGate full =
        WorkerGate.builder().limit(new ConcurrencyLimit(1, 1, maxLimit)).scheduler(clock).build();
    List<Runnable> tasks = new ArrayList<>();
    try (RequestContext.Scope unused = CurrentPermit.attach(UntrackedPermit.GRANTED)) {
      RequestContext.wrapExecutor(tasks::add)
          .execute(() -> assertThat(full.acquireAsync(DEFAULT)).isDone());
      full.acquireOrThrow();
      var unusedLoan = CurrentPermit.lend();
    }
    tasks.get(0).run();
  }

  @Test
  @Timeout(20)
  void adaptiveGatesThatAreEnteredInOppositeOrderDoNotDeadlock() throws Exception {
    WorkerGate.Builder builder = WorkerGate.builder().limit(new ConcurrencyLimit(1, 1, 10));
    WorkerGate first = builder.build();
    WorkerGate second = builder.build();
    Permit otherRequest = second.acquire(DEFAULT);
    Permit ownPermit = first.acquire(DEFAULT);
    var unusedDecision = first.acquireAsync(DEFAULT).thenRun(otherRequest::close);

    try (RequestContext.Scope unused = CurrentPermit.attach(UntrackedPermit.GRANTED)) {
      CurrentPermit.recordPermit(ownPermit);
      assertThat(second.acquire(DEFAULT).isGranted()).isTrue();
    }
  }

  @Test
  void racingTasksOfAHolderStayWithinTheLimitAndLeakNothing() throws Exception {
    WorkerGate shared =
        WorkerGate.builder().limit(ConcurrencyLimit.ofFixed(2)).scheduler(clock).build();
    AtomicInteger activeCount = new AtomicInteger();
    try (Permit holder = shared.acquire(DEFAULT);
        RequestContext.Scope unused = CurrentPermit.attach(holder)) {
      var request = RequestContext.captureRequest();
      Threads.runConcurrently(
          8,
          random -> {
            for (int index = 0; index < 2000; index++) {
              try (RequestContext.Scope unusedScope = request.get();
                  Permit permit = shared.acquire(DEFAULT)) {
                assertThat(permit.isGranted()).isTrue();
                assertThat(activeCount.incrementAndGet()).isLessThanOrEqualTo(2);
                activeCount.decrementAndGet();
              }
            }
          });
    }

    assertThat(shared.getRunningCount() + shared.getWaitingCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void taskOfAnEndedTaskUsesThePermitOfItsRequest(boolean isChain) throws Exception {
    try (Permit request = gate.acquire(DEFAULT);
        RequestContext.Scope unusedTask = captureIdleHolder(request).get()) {
      Permit task = gate.acquireOrThrow();
      var submitter = RequestContext.captureRequest();
      Permit first;
      try (RequestContext.Scope unused = submitter.get()) {
        first = gate.acquireOrThrow();
        submitter = isChain ? RequestContext.captureRequest() : submitter;
      }
      try (RequestContext.Scope unused = submitter.get()) {
        CompletableFuture<Permit> second = gate.acquireAsync(DEFAULT);
        task.close();
        assertThat(second).isNotDone();
        first.close();
        assertThat(second).isCompletedWithValueMatching(Permit::isGranted);
        second.get().close();
      }
    }

    assertThat(gate.getRunningCount() + gate.getWaitingCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {20, 100, 300})
  void findsALimitForRequestsThatWorkBesideAPendingResult(long pendingMillis) {
    assertOverloadIsLimited(
        pendingMillis, 0, result -> CurrentPermit.suspendWhilePending(result, clock));
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 20, 100})
  void findsALimitForRequestsThatBlockOnACacheMissFirst(long missMillis) {
    assertOverloadIsLimited(
        missMillis,
        1_000_000 * missMillis,
        result -> {
          var unused = result.thenRun(CurrentPermit.suspend()::close);
        });
  }

  private void assertOverloadIsLimited(
      long pendingMillis, long queryDelayNanos, Consumer<CompletableFuture<?>> suspender) {
    WorkerGate adaptive = WorkerGate.builder().scheduler(clock).build();
    long[] connectionFreeNanos = new long[8];
    Arrays.fill(connectionFreeNanos, clock.nanoTime());
    AtomicInteger queryCount = new AtomicInteger();
    AtomicInteger timelyCount = new AtomicInteger();
    Random random = new Random(1);
    // 30 s at twice the capacity of 80 queries/s.
    for (int index = 0; index < 4800; index++) {
      long arrivalNanos = clock.nanoTime();
      var unusedDecision =
          adaptive
              .acquireAsync(DEFAULT)
              .thenAccept(
                  permit -> {
                    if (!permit.isGranted()) {
                      return;
                    }
                    CompletableFuture<Boolean> result = new CompletableFuture<>();
                    clock.schedule(1_000_000 * pendingMillis, () -> result.complete(true));
                    try (RequestContext.Scope unused = CurrentPermit.attach(permit)) {
                      suspender.accept(result);
                    }
                    int connection = queryCount.getAndIncrement() % connectionFreeNanos.length;
                    long endNanos =
                        Math.max(
                                clock.nanoTime() + queryDelayNanos, connectionFreeNanos[connection])
                            + 100_000_000;
                    connectionFreeNanos[connection] = endNanos;
                    clock.schedule(
                        Math.max(endNanos - clock.nanoTime(), 1_000_000 * pendingMillis),
                        permit::close);
                    timelyCount.addAndGet(endNanos - arrivalNanos < 1_000_000_000 ? 1 : 0);
                  });
      clock.advance(Duration.ofNanos((long) (1e9 * random.nextExponential() / 160)));
    }

    assertThat(timelyCount).hasValueGreaterThan(2000);
    assertThat(adaptive.getLimit()).isLessThan(100);
  }

  @Test
  void chainOfTasksSharesAWorkerToABoundedDepth() {
    WorkerGate adaptive =
        WorkerGate.builder().limit(new ConcurrencyLimit(1, 1, 10)).scheduler(clock).build();

    assertThat(countNestedGrants(adaptive, 100)).isEqualTo(3);
  }

  @Test
  void holderThatDoesNotWaitForItsTaskStaysWithinAFixedLimit() {
    assertThat(countNestedGrants(gate, 100)).isOne();
  }

  /** Each task acquires a permit, submits the next task, and keeps the permit. */
  private int countNestedGrants(WorkerGate target, int taskCount) {
    try (RequestContext.Scope unused = RequestContext.captureRequest().get()) {
      Permit permit = taskCount == 0 ? null : target.acquireAsync(DEFAULT).getNow(null);
      if (permit == null) {
        return 0;
      }
      CurrentPermit.recordPermit(permit);
      return 1 + countNestedGrants(target, taskCount - 1);
    }
  }

  @Test
  void firstTaskOfAWorkingHolderIsNotShedByAFullQueue() throws Exception {
    CompletableFuture<Permit> task;
    Permit holder = gate.acquire(DEFAULT);
    for (int index = 0; index < 5; index++) {
      var unusedDecision = gate.acquireAsync(DEFAULT);
    }
    try (RequestContext.Scope unused = CurrentPermit.attach(holder)) {
      task = acquireInTask(gate);
      clock.advance(Duration.ofMillis(100));
      assertThat(task).isNotDone();
      assertThat(acquireInTask(gate).get().getShedReason()).isEqualTo(ShedReason.QUEUE_FULL);
    }

    clock.advance(Duration.ofMillis(10));

    assertThat(task).isCompletedWithValueMatching(Permit::isGranted);
  }

  @ParameterizedTest
  @CsvSource({"60000, 1000", "400, 200"})
  void workingHolderLendsOnlyOnceNothingHasStartedForAWhile(long timeoutMillis, long stallMillis)
      throws Exception {
    RequestContext context =
        DEFAULT.withDeadline(clock.createDeadline(Duration.ofMillis(timeoutMillis)));
    try (RequestContext.Scope unused = CurrentPermit.attach(gate.acquire(DEFAULT))) {
      CompletableFuture<Permit> first;
      try (RequestContext.Scope unusedTask = RequestContext.captureRequest().get()) {
        first = gate.acquireAsync(context);
      }
      clock.advance(Duration.ofMillis(stallMillis - 1));
      assertThat(first).isNotDone();

      clock.advance(Duration.ofMillis(10));
      assertThat(first).isCompletedWithValueMatching(Permit::isGranted);
      first.join().close();
      assertThat(acquireInTask(gate)).isCompletedWithValueMatching(Permit::isGranted);
      assertThat(acquireInTask(gate)).isNotDone();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiredTaskIsShedAndBorrowsNoWorker(boolean isHolderWorking) throws Exception {
    RequestContext expired = DEFAULT.withDeadline(clock.createDeadline(Duration.ZERO));
    Permit holder = gate.acquire(DEFAULT);
    try (RequestContext.Scope unused =
            isHolderWorking ? CurrentPermit.attach(holder) : RequestContext.DEFAULT.attach();
        RequestContext.Scope unusedTask =
            (isHolderWorking ? RequestContext.captureRequest() : captureIdleHolder(holder)).get()) {
      assertThat(gate.acquireAsync(expired))
          .isCompletedWithValueMatching(
              permit -> permit.getShedReason() == ShedReason.DEADLINE_EXPIRED);
    }
  }

  @Test
  @ExpectedToFail(
      value = "A holder that polls for its task looks the same, and would deadlock",
      withExceptions = AssertionError.class)
  void holderThatWorksForSecondsStaysWithinAFixedLimit() throws Exception {
    try (RequestContext.Scope unused = CurrentPermit.attach(gate.acquire(DEFAULT))) {
      CompletableFuture<Permit> task = acquireInTask(gate);
      clock.advance(Duration.ofSeconds(2));

      assertThat(task).isNotDone();
    }
  }

  @Test
  @ExpectedToFail(
      value = "The thread may have handed its permit to other work",
      withExceptions = AssertionError.class)
  void threadThatCalledAcquireNeedsNoSecondPermit() throws Exception {
    try (Permit unused = gate.acquire(DEFAULT)) {
      assertThat(gate.acquireAsync(DEFAULT)).isCompletedWithValueMatching(Permit::isGranted);
    }
  }

  @Test
  void workingHolderDoesNotLendWhileTheQueueAdvances() throws Exception {
    WorkerGate pair =
        WorkerGate.builder().limit(ConcurrencyLimit.ofFixed(2)).scheduler(clock).build();
    Permit holder = pair.acquire(DEFAULT);
    for (int index = 0; index < 5; index++) {
      var unusedStage =
          pair.acquireAsync(DEFAULT).thenAccept(other -> clock.schedule(900_000_000, other::close));
    }
    try (RequestContext.Scope unused = CurrentPermit.attach(holder)) {
      CompletableFuture<Permit> task = acquireInTask(pair);

      clock.advance(Duration.ofMillis(4499));
      assertThat(task).isNotDone();
      clock.advance(Duration.ofMillis(2));
      assertThat(task).isCompletedWithValueMatching(Permit::isGranted);
    }
  }

  /** Returns the scope of a task whose submitter holds {@code permit} without a thread. */
  private static Supplier<RequestContext.Scope> captureIdleHolder(Permit permit) {
    try (RequestContext.Scope unused = CurrentPermit.attach(permit)) {
      return RequestContext.captureRequest();
    }
  }

  private static CompletableFuture<Permit> acquireInTask(WorkerGate target) {
    try (RequestContext.Scope unused = RequestContext.captureRequest().get()) {
      return target
          .acquireAsync(DEFAULT)
          .whenComplete((permit, failure) -> CurrentPermit.recordPermit(permit));
    }
  }

  @Test
  void tryAcquireCountsNothingForARequestThatWouldWait() {
    AdmissionRequest request = new AdmissionRequest(DEFAULT);
    AdmissionRequest expired =
        new AdmissionRequest(DEFAULT.withDeadline(clock.createDeadline(Duration.ZERO)));

    assertThat(gate.tryAcquire(request)).matches(Permit::isGranted);
    assertThat(gate.tryAcquire(request)).isNull();
    assertThat(gate.tryAcquire(expired))
        .extracting(Permit::getShedReason)
        .isEqualTo(ShedReason.DEADLINE_EXPIRED);
    assertThat(gate.getAdmittedCount()).isOne();
    assertThat(gate.getWaitingCount()).isZero();
  }

  @Test
  void keepsTheLastServerThreadsFromAStalledRoute() {
    WorkerGate shared = WorkerGate.builder().scheduler(clock).build();
    AdmissionRequest query =
        new AdmissionRequest(DEFAULT, "query", 0, /* busyThreadShare= */ 0.905);
    AdmissionRequest page = new AdmissionRequest(DEFAULT, "page", 0, /* busyThreadShare= */ 0.905);
    for (int index = 0; index < 180; index++) {
      assertThat(shared.acquireAsync(query)).isCompletedWithValueMatching(Permit::isGranted);
    }
    assertThat(shared.acquireAsync(page)).isCompletedWithValueMatching(Permit::isGranted);

    clock.advance(Duration.ofSeconds(1));

    assertThat(shared.acquireAsync(query).join().getShedReason()).isEqualTo(ShedReason.QUEUE_FULL);
    assertThat(shared.acquireAsync(page)).isCompletedWithValueMatching(Permit::isGranted);
  }

  @Test
  void lowersALimitThatLetsFastRequestsUseEveryServerThread() {
    WorkerGate shared =
        WorkerGate.builder().limit(new ConcurrencyLimit(1, 260, 10_000)).scheduler(clock).build();
    Permit first = shared.acquireAsync(DEFAULT).join();
    clock.advance(Duration.ofMillis(5));
    first.close();
    for (int index = 0; index < 180; index++) {
      assertThat(shared.acquireAsync(DEFAULT)).isCompletedWithValueMatching(Permit::isGranted);
    }
    clock.advance(Duration.ofSeconds(1));

    shared.acquireAsync(new AdmissionRequest(DEFAULT, "", 0, /* busyThreadShare= */ 0.905)).join();

    assertThat(shared.getLimit()).isEqualTo(45);
  }

  @Test
  void interruptedWaiterHoldsNothing() throws Exception {
    gate.acquire(DEFAULT);

    startWaiter(DEFAULT).interrupt();

    assertThatThrownBy(waiters.get(0)::get).hasCauseInstanceOf(InterruptedException.class);
    assertThat(gate.getWaitingCount()).isZero();
  }

  @Test
  void exemptRequestsAndOffModeNeedNoWorker() throws Exception {
    gate.acquire(DEFAULT);

    assertThat(gate.acquire(DEFAULT.withPriority(Priority.EXEMPT)).isGranted()).isTrue();
    gate.setMode(Mode.OFF);
    assertThat(gate.acquire(DEFAULT).isGranted()).isTrue();
  }

  @Test
  void observeOnlyDelaysNothingAndCountsWhatEnforcementSheds() {
    long enforcedShedCount = countShedsAtThreeTimesCapacity(Mode.ENFORCE);

    assertThat(enforcedShedCount).isGreaterThan(900);
    assertThat(countShedsAtThreeTimesCapacity(Mode.OBSERVE_ONLY))
        .isCloseTo(enforcedShedCount, withinPercentage(2));
  }

  private long countShedsAtThreeTimesCapacity(Mode mode) {
    WorkerGate loaded =
        WorkerGate.builder().limit(ConcurrencyLimit.ofFixed(10)).scheduler(clock).build();
    loaded.setMode(mode);
    for (int index = 0; index < 1500; index++) {
      CompletableFuture<Permit> decision = loaded.acquireAsync(DEFAULT);
      if (mode == Mode.OBSERVE_ONLY) {
        assertThat(decision).isCompletedWithValueMatching(Permit::isGranted);
      }
      var unused = decision.thenAccept(permit -> clock.schedule(30_000_000, permit::close));
      clock.advance(Duration.ofMillis(1));
    }
    clock.advance(Duration.ofSeconds(10));
    long shedCount = Stream.of(ShedReason.values()).mapToLong(loaded::getShedCount).sum();
    assertThat(loaded.getAdmittedCount() + shedCount).isEqualTo(1500);
    assertThat(loaded.getRunningCount()).isZero();
    return shedCount;
  }

  @Test
  void cancelledRequestLeavesTheQueueAtOnce() throws Exception {
    Permit holder = gate.acquire(DEFAULT);
    CompletableFuture<Permit> cancelled = gate.acquireAsync(DEFAULT);
    CompletableFuture<Permit> next = gate.acquireAsync(DEFAULT);

    cancelled.cancel(false);

    assertThat(gate.getWaitingCount()).isEqualTo(1);
    holder.close();
    assertThat(next).isCompletedWithValueMatching(Permit::isGranted);
  }

  @Property(tries = 100, seed = "1")
  void noSequenceOfOperationsLosesAWorkerOrAWaiter(@ForAll long seed, @ForAll boolean isFixed) {
    Random random = new Random(seed);
    ConcurrencyLimit limit = isFixed ? ConcurrencyLimit.ofFixed(4) : new ConcurrencyLimit(1, 4, 50);
    WorkerGate shared = WorkerGate.builder().limit(limit).scheduler(clock).build();
    List<CompletableFuture<Permit>> decisions = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      RequestContext context =
          DEFAULT
              .withPriority(new Priority(127 * random.nextInt(3)))
              .withDeadline(
                  random.nextBoolean()
                      ? Deadline.NONE
                      : clock.createDeadline(Duration.ofMillis(random.nextInt(200))));
      CompletableFuture<Permit> decision =
          shared.acquireAsync(new AdmissionRequest(context, "route-" + random.nextInt(4), 0));
      decisions.add(decision);
      var unused = decision.thenAccept(permit -> holdPermit(permit, random));
      decisions.get(Math.max(0, index - random.nextInt(100))).cancel(false);
      assertThat(shared.getRunningCount()).isLessThanOrEqualTo(limit.max());
      clock.advance(Duration.ofMillis(random.nextInt(4)));
    }
    clock.advance(Duration.ofMinutes(1));

    assertThat(decisions).allMatch(CompletableFuture::isDone);
    for (int index = 0; index < Math.max(1, shared.getLimit() - 1); index++) {
      assertThat(shared.acquireAsync(DEFAULT)).isCompletedWithValueMatching(Permit::isGranted);
    }
  }

  private void holdPermit(Permit permit, Random random) {
    try (RequestContext.Scope unused = CurrentPermit.attach(permit)) {
      clock.schedule(random.nextInt(10_000_000), CurrentPermit.suspend()::close);
    }
    clock.schedule(
        random.nextInt(30_000_000), random.nextBoolean() ? permit::close : permit::discard);
  }

  @Test
  void abandonedWorkKeepsItsWorkerUntilTheTimeout() throws Exception {
    gate.abandonPermit(gate.acquire(DEFAULT));

    clock.advance(Duration.ofMillis(4999));
    assertThat(gate.getRunningCount()).isEqualTo(1);
    clock.advance(Duration.ofMillis(1));
    assertThat(gate.getRunningCount()).isZero();
  }

  @Test
  void abandonedWorkStaysWithinALoweredMaximum() {
    WorkerGate capped =
        WorkerGate.builder().limit(new ConcurrencyLimit(1, 20, 20)).scheduler(clock).build();
    for (int index = 0; index < 20; index++) {
      capped.abandonPermit(capped.acquireAsync(DEFAULT).join());
    }

    assertThat(capped.acquireAsync(DEFAULT)).isNotDone();
  }

  @ParameterizedTest
  @CsvSource({"10000, 1", "10000, 10", "100, 10"})
  void longPollsThatTimeOutDoNotExhaustTheMaximum(int maxLimit, int timeoutSeconds) {
    WorkerGate shared =
        WorkerGate.builder()
            .limit(new ConcurrencyLimit(1, maxLimit, maxLimit))
            .scheduler(clock)
            .build();
    for (int round = 0; round < 30; round++) {
      List<CompletableFuture<Permit>> polls =
          Stream.generate(() -> shared.acquireAsync(DEFAULT)).limit(3L * maxLimit / 10).toList();
      assertThat(polls).allMatch(poll -> poll.isDone() && poll.join().isGranted());
      polls.forEach(poll -> shared.markAsynchronous(poll.join()));
      clock.advance(Duration.ofSeconds(timeoutSeconds));
      polls.get(0).join().close();
      polls.stream().skip(1).forEach(poll -> shared.abandonPermit(poll.join()));
    }

    clock.advance(Duration.ofSeconds(5));

    assertThat(shared.getRunningCount()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A poll that timed out looks like abandoned work, which the maximum must count",
      withExceptions = AssertionError.class)
  void shortPollsThatTimeOutDoNotExhaustALoweredMaximum() {
    longPollsThatTimeOutDoNotExhaustTheMaximum(100, 1);
  }

  @Test
  void longQueueOfInlineCallbacksDoesNotOverflowTheStack() throws Exception {
    WorkerGate deep =
        WorkerGate.builder()
            .limit(ConcurrencyLimit.ofFixed(1))
            .maxWaitingCount(100_000)
            .scheduler(clock)
            .build();
    Permit holder = deep.acquire(DEFAULT);
    for (int index = 0; index < 50_000; index++) {
      var unused = deep.acquireAsync(DEFAULT).thenAccept(Permit::close);
    }

    holder.close();
    clock.advance(Duration.ZERO);

    assertThat(deep.getAdmittedCount()).isEqualTo(50_001);
  }

  @Test
  void slowRouteDoesNotHoldEveryWorker() {
    for (ConcurrencyLimit limit :
        List.of(new ConcurrencyLimit(1, 20, 10_000), ConcurrencyLimit.ofFixed(10))) {
      WorkerGate shared = WorkerGate.builder().limit(limit).scheduler(clock).build();
      AdmissionRequest read = new AdmissionRequest(DEFAULT, "read", 0);
      shared.acquireAsync(read).join().close();
      for (int index = 0; index < 30; index++) {
        var unused = shared.acquireAsync(new AdmissionRequest(DEFAULT, "upload", 0));
      }

      assertThat(shared.getWaitingCount()).isPositive();
      assertThat(shared.acquireAsync(read)).isCompletedWithValueMatching(Permit::isGranted);
      assertThat(shared.getRunningCount()).isLessThanOrEqualTo(limit.max());
    }
  }

  @Test
  void shedsAServerQueueThatFillsAndThenKeepsItShort() throws Exception {
    assertThat(isAdmittedAfterServerQueue(490)).isTrue();
    assertThat(isAdmittedAfterServerQueue(510)).isFalse();

    // The queue follows the limit down.
    for (int waitMillis = 500; waitMillis > 100; waitMillis -= 50) {
      clock.advance(Duration.ofMillis(250));
      assertThat(isAdmittedAfterServerQueue(waitMillis)).isFalse();
    }

    assertThat(isAdmittedAfterServerQueue(110)).isFalse();
    assertThat(isAdmittedAfterServerQueue(90)).isTrue();
  }

  private boolean isAdmittedAfterServerQueue(int waitMillis) throws InterruptedException {
    long waitNanos = Duration.ofMillis(waitMillis).toNanos();
    try (Permit permit = gate.acquire(new AdmissionRequest(DEFAULT, "", waitNanos))) {
      return permit.isGranted();
    }
  }

  @Test
  void zeroTimeoutIsExpiredWhateverTheServerQueueDelay() throws Exception {
    AdmissionRequest expired =
        new AdmissionRequest(
            DEFAULT.withDeadline(Deadline.of(clock, clock.nanoTime(), 0)),
            "",
            Duration.ofMillis(6).toNanos());

    assertThat(gate.acquire(expired).getShedReason()).isEqualTo(ShedReason.DEADLINE_EXPIRED);
  }

  @Test
  void separateBurstsAreNotAStandingServerQueue() throws Exception {
    AdmissionRequest delayed = new AdmissionRequest(DEFAULT, "", Duration.ofMillis(300).toNanos());
    gate.acquire(delayed).close();

    clock.advance(Duration.ofSeconds(10));

    assertThat(gate.acquire(delayed).isGranted()).isTrue();
  }

  @Test
  void criticalRouteGetsMostWorkersInAnOverload() {
    WorkerGate shared =
        WorkerGate.builder().limit(ConcurrencyLimit.ofFixed(10)).scheduler(clock).build();
    AdmissionRequest booking =
        new AdmissionRequest(DEFAULT.withPriority(Priority.CRITICAL), "booking", 0);
    AdmissionRequest read = new AdmissionRequest(DEFAULT, "read", 0);
    List<CompletableFuture<Permit>> bookings = new ArrayList<>();
    // Bookings need 75% of the capacity, and reads 225%.
    for (int index = 0; index < 4000; index++) {
      CompletableFuture<Permit> decision = shared.acquireAsync(index % 4 == 0 ? booking : read);
      var unused = decision.thenAccept(permit -> clock.schedule(30_000_000, permit::close));
      if (index % 4 == 0) {
        bookings.add(decision);
      }
      clock.advance(Duration.ofMillis(1));
    }
    clock.advance(Duration.ofSeconds(10));

    assertThat(bookings).allMatch(decision -> decision.join().isGranted());
  }

  @Test
  void requestInsideAnInnerGateLendsItsOuterWorker() throws Exception {
    WorkerGate outer =
        WorkerGate.builder().limit(new ConcurrencyLimit(1, 1, 10)).scheduler(clock).build();
    Permit miss = outer.acquire(DEFAULT);
    CompletableFuture<Permit> hit = outer.acquireAsync(DEFAULT);
    assertThat(hit).isNotDone();

    try (RequestContext.Scope unused = CurrentPermit.attach(miss)) {
      assertThat(gate.<Boolean, RuntimeException>runCall(hit::isDone)).isTrue();
    }

    hit.get().close();
    CompletableFuture<Permit> next = outer.acquireAsync(DEFAULT);
    assertThat(next).isNotDone();
    miss.close();
    assertThat(next).isDone();
  }

  @Test
  void keepsEveryWorkerThroughTimeoutsInterruptsAndRepeatedReleases() throws Exception {
    int workerCount = 8;
    WorkerGate wideGate =
        WorkerGate.builder()
            .limit(ConcurrencyLimit.ofFixed(workerCount))
            .maxWaitingCount(16)
            .build();
    AtomicInteger activeCount = new AtomicInteger();

    Threads.runConcurrently(
        32,
        random -> {
          for (int call = 0; call < 320; call++) {
            if (random.nextInt(10) == 0) {
              Thread.currentThread().interrupt();
            }
            Deadline deadline = Deadline.after(Duration.ofNanos(random.nextInt(2_000_000)));
            try (Permit permit = wideGate.acquire(DEFAULT.withDeadline(deadline))) {
              if (permit.isGranted()) {
                assertThat(activeCount.incrementAndGet()).isLessThanOrEqualTo(workerCount);
                try {
                  Thread.sleep(random.nextInt(2));
                } finally {
                  activeCount.decrementAndGet();
                }
              }
              if (random.nextBoolean()) {
                permit.discard();
              }
            } catch (InterruptedException expected) {
              // One of the ways in which a call ends.
            }
          }
        });

    assertThat(wideGate.getWaitingCount() + wideGate.getRunningCount()).isZero();
    for (int index = 0; index < workerCount; index++) {
      assertThat(wideGate.acquire(DEFAULT).isGranted()).isTrue();
    }
    RequestContext surplus = DEFAULT.withDeadline(Deadline.after(Duration.ofMillis(50)));
    assertThat(wideGate.acquire(surplus).isGranted()).isFalse();
  }

  private Thread startWaiter(RequestContext context) throws InterruptedException {
    int index = waiters.size();
    FutureTask<Boolean> waiter =
        new FutureTask<>(
            () -> {
              try (Permit permit = gate.acquire(context)) {
                startOrder.add(index);
                return permit.isGranted();
              }
            });
    waiters.add(waiter);
    Thread thread = new Thread(waiter);
    thread.start();
    Threads.waitUntil(() -> thread.getState() == Thread.State.WAITING);
    return thread;
  }
}
