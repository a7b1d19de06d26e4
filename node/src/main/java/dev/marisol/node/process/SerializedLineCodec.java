package dev.marisol.node.process;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.util.Base64;

/**
 * Encodes a value as one line of Java's serialization in Base64, for the private pipe from the
 * runner to a node. Loading a JSON mapper would be a third of the node's start. Thread-safe.
 */
public record SerializedLineCodec<T extends Serializable>(Class<T> type) {
  /** Returns the line for {@code value}, without a line terminator. */
  public String encode(T value) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream output = new ObjectOutputStream(bytes)) {
      output.writeObject(value);
    } catch (IOException exception) {
      throw new IllegalArgumentException("cannot encode a " + type.getSimpleName(), exception);
    }
    return Base64.getEncoder().encodeToString(bytes.toByteArray());
  }

  public T decode(String line) {
    try (ObjectInputStream input =
        new ObjectInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(line)))) {
      return type.cast(input.readObject());
    } catch (IOException | ClassNotFoundException exception) {
      throw new IllegalArgumentException("line is not a " + type.getSimpleName(), exception);
    }
  }
}
