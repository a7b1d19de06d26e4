package dev.marisol.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Marks a test class that simulates for over about 5 s. Its tests run concurrently, so they must
 * share no mutable state, and {@code -DexcludedGroups=slow} skips them. A slow class that uses the
 * real clock has {@code @Tag("slow")} instead.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@Tag("slow")
@net.jqwik.api.Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
public @interface SlowSimulation {}
