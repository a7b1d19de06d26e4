package dev.marisol.testbed.chain;

import static net.bytebuddy.matcher.ElementMatchers.named;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.testbed.simulation.SimulationHooks;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.dynamic.ClassFileLocator;
import net.bytebuddy.implementation.Implementation;

/** A second copy of the project's classes, in which a bug replaces the bodies of some methods. */
final class MutatedChain extends ClassLoader {
  private final Map<String, byte[]> mutatedClasses = new HashMap<>();

  MutatedChain() {
    super(MutatedChain.class.getClassLoader());
  }

  /** Replaces one method of {@code className}, and returns this chain. */
  MutatedChain replaceMethod(String className, String methodName, Implementation body)
      throws ClassNotFoundException {
    Class<?> original = Class.forName(className);
    if (Arrays.stream(original.getDeclaredMethods())
        .noneMatch(method -> method.getName().equals(methodName))) {
      throw new IllegalArgumentException(className + " has no method " + methodName);
    }
    mutatedClasses.put(
        className,
        new ByteBuddy()
            .redefine(
                original,
                new ClassFileLocator.Compound(
                    new ClassFileLocator.Simple(mutatedClasses),
                    ClassFileLocator.ForClassLoader.of(getParent())))
            .method(named(methodName))
            .intercept(body)
            .make()
            .getBytes());
    return this;
  }

  /** Simulates the scenario, and returns the checker's status of a promise. */
  PromiseStatus checkPromise(
      Promise promise, String scenarioYaml, String controls, Path parentDirectory)
      throws ReflectiveOperationException {
    Method entryPoint =
        loadClass(MutatedChain.class.getName())
            .getDeclaredMethod(
                "simulateScenario", String.class, String.class, String.class, Path.class);
    entryPoint.setAccessible(true);
    return PromiseStatus.valueOf(
        (String) entryPoint.invoke(null, promise.name(), scenarioYaml, controls, parentDirectory));
  }

  /** Runs in the copy, with which only the JDK's types are shared. */
  static String simulateScenario(
      String promiseName, String scenarioYaml, String controls, Path parentDirectory)
      throws IOException, InterruptedException {
    return CheckedSimulation.runAndCheck(
            scenarioYaml, controls, SimulationHooks.NONE, parentDirectory)
        .getPromise(Promise.valueOf(promiseName))
        .status()
        .name();
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith("dev.marisol.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes = mutatedClasses.getOrDefault(name, input.readAllBytes());
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException failure) {
      throw new ClassNotFoundException(name, failure);
    }
  }
}
