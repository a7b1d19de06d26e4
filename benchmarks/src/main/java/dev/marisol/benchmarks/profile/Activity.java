package dev.marisol.benchmarks.profile;

/** What a process spends time on. The first four apply to its event loops. */
enum Activity {
  /** An event loop runs Java code. */
  USER,
  /** An event loop runs in the kernel: sending, receiving and polling. */
  KERNEL,
  /** An event loop is runnable, and waits for a core. */
  RUN_QUEUE,
  /** A thread is in uninterruptible sleep, which is estimated from the sampled thread states. */
  DISK,
  /** The JIT compilers run. */
  COMPILER,
  /** The garbage collector runs. */
  COLLECTOR,
  /** Any other thread runs, such as the main thread or a writer of records. */
  OTHER_THREADS;

  boolean usesCpu() {
    return this != RUN_QUEUE && this != DISK;
  }
}
