package dev.marisol.testbed.service;

import dev.marisol.testbed.sweep.Axis;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/**
 * Finds the highest safe value of an axis in few runs. It doubles or halves the scenario's own
 * value until one run has passed and one has failed, and then bisects. It assumes that every value
 * below a safe one is safe.
 */
public final class ServiceSweep {
  public static final int MAX_RUN_COUNT = 8;

  /** What one run says about its value. */
  public enum Outcome {
    SAFE,
    UNSAFE,
    /** Nothing, which ends the sweep. */
    INVALID
  }

  /** One run, whose record is in the subdirectory {@code directory}. */
  public record Sample(double x, Outcome outcome, String summary, String directory) {}

  /** Makes the run with the number {@code runNumber}, from 1. */
  @FunctionalInterface
  public interface Sampler {
    Sample runSample(int runNumber, double x) throws IOException, InterruptedException;
  }

  private final Axis axis;
  private final double ownValue;
  private final List<Sample> samples = new ArrayList<>();
  private @Nullable Double highestSafe;
  private @Nullable Double lowestUnsafe;

  public ServiceSweep(Axis axis, double ownValue) {
    this.axis = axis;
    this.ownValue = ownValue;
  }

  /** Makes the next run, and returns false instead if the sweep is finished. */
  public boolean runNext(Sampler sampler) throws IOException, InterruptedException {
    OptionalDouble next =
        samples.size() == MAX_RUN_COUNT || isInvalid() ? OptionalDouble.empty() : findNextValue();
    if (next.isEmpty()) {
      return false;
    }
    Sample sample = sampler.runSample(samples.size() + 1, next.getAsDouble());
    samples.add(sample);
    if (sample.outcome() == Outcome.SAFE) {
      highestSafe = sample.x();
    } else if (sample.outcome() == Outcome.UNSAFE) {
      lowestUnsafe = sample.x();
    }
    return true;
  }

  private OptionalDouble findNextValue() {
    if (highestSafe != null && lowestUnsafe != null) {
      return axis.findMidpoint(highestSafe, lowestUnsafe);
    }
    double proposed =
        highestSafe != null ? 2 * highestSafe : lowestUnsafe != null ? lowestUnsafe / 2 : ownValue;
    double rounded = samples.isEmpty() ? proposed : axis.roundValue(proposed);
    double value = Math.max(axis.min(), Math.min(axis.max(), rounded));
    return samples.stream().anyMatch(sample -> sample.x() == value)
        ? OptionalDouble.empty()
        : OptionalDouble.of(value);
  }

  public List<Sample> getSamples() {
    return List.copyOf(samples);
  }

  public @Nullable Double getHighestSafe() {
    return highestSafe;
  }

  public @Nullable Double getLowestUnsafe() {
    return lowestUnsafe;
  }

  public boolean isInvalid() {
    return samples.stream().anyMatch(sample -> sample.outcome() == Outcome.INVALID);
  }
}
