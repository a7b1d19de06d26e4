package dev.marisol.node.process;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a tree of public records as one Base64 line, for the private pipe from the runner to a
 * node of the same build. Jackson and Java's serialization both generate classes, which no class
 * archive can hold; see journal/cost-of-a-run.md. Thread-safe.
 */
public record RecordLineCodec<T>(Class<T> type) {
  private static final Map<String, Constructor<?>> CONSTRUCTORS_BY_CLASS_NAME =
      new ConcurrentHashMap<>();

  /** Returns the line for {@code value}, without a line terminator. */
  public String encode(T value) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      writeValue(new DataOutputStream(bytes), value);
    } catch (IOException | ReflectiveOperationException exception) {
      throw new IllegalArgumentException("cannot encode a " + type.getSimpleName(), exception);
    }
    return Base64.getEncoder().encodeToString(bytes.toByteArray());
  }

  /** Returns the value of {@code line}, or throws {@link IllegalArgumentException}. */
  public T decode(String line) {
    try {
      byte[] bytes = Base64.getDecoder().decode(line);
      DataInputStream input = new DataInputStream(new ByteArrayInputStream(bytes));
      Object value = readValue(input);
      if (value == null || input.available() > 0) {
        throw new IOException("expected one record and no trailing bytes");
      }
      return type.cast(value);
    } catch (IOException | ReflectiveOperationException | ClassCastException exception) {
      throw new IllegalArgumentException("line is not a " + type.getSimpleName(), exception);
    }
  }

  private static void writeValue(DataOutputStream output, @Nullable Object value)
      throws IOException, ReflectiveOperationException {
    if (value == null) {
      output.write('0');
    } else if (value instanceof Boolean flag) {
      output.write(flag ? 'T' : 'F');
    } else if (value instanceof Integer number) {
      output.write('I');
      output.writeInt(number);
    } else if (value instanceof Long number) {
      output.write('J');
      output.writeLong(number);
    } else if (value instanceof Double number) {
      output.write('D');
      output.writeDouble(number);
    } else if (value instanceof String text) {
      output.write('"');
      output.writeUTF(text);
    } else if (value instanceof Enum<?> constant) {
      output.write('E');
      output.writeUTF(constant.getDeclaringClass().getName());
      output.writeUTF(constant.name());
    } else if (value instanceof IntList numbers) {
      // A warm state has millions of numbers, which must not each become an object.
      writeBytes(output, 'i', DeltaVarints.encodeValues(numbers.size(), numbers::getInt));
    } else if (value instanceof LongList numbers) {
      writeBytes(output, 'j', DeltaVarints.encodeValues(numbers.size(), numbers::getLong));
    } else if (value instanceof Collection<?> elements) {
      output.write(value instanceof Set ? 'S' : 'L');
      writeValues(output, elements);
    } else if (value instanceof Map<?, ?> map) {
      output.write('M');
      output.writeInt(map.size());
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        writeValue(output, entry.getKey());
        writeValue(output, entry.getValue());
      }
    } else if (value instanceof Record) {
      output.write('R');
      output.writeUTF(value.getClass().getName());
      List<@Nullable Object> components = new ArrayList<>();
      for (RecordComponent component : value.getClass().getRecordComponents()) {
        // Unlike getAccessor(), getMethod() keeps the linked method between calls.
        components.add(value.getClass().getMethod(component.getName()).invoke(value));
      }
      writeValues(output, components);
    } else {
      throw new IOException("unsupported type " + value.getClass().getName());
    }
  }

  private static void writeBytes(DataOutputStream output, char tag, byte[] bytes)
      throws IOException {
    output.write(tag);
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  private static void writeValues(DataOutputStream output, Collection<?> values)
      throws IOException, ReflectiveOperationException {
    output.writeInt(values.size());
    for (Object value : values) {
      writeValue(output, value);
    }
  }

  private static @Nullable Object readValue(DataInputStream input)
      throws IOException, ReflectiveOperationException {
    int tag = input.readByte();
    return switch (tag) {
      case '0' -> null;
      case 'T', 'F' -> tag == 'T';
      case 'I' -> input.readInt();
      case 'J' -> input.readLong();
      case 'D' -> input.readDouble();
      case '"' -> input.readUTF();
      case 'E' -> Class.forName(input.readUTF()).getField(input.readUTF()).get(null);
      case 'i' -> readInts(input);
      case 'j' -> readLongs(input);
      case 'L' -> readValues(input);
      case 'S' -> new LinkedHashSet<>(readValues(input));
      case 'M' -> readMap(input);
      case 'R' -> findConstructor(input.readUTF()).newInstance(readValues(input).toArray());
      default -> throw new IOException("unknown tag " + tag);
    };
  }

  private static List<@Nullable Object> readValues(DataInputStream input)
      throws IOException, ReflectiveOperationException {
    List<@Nullable Object> values = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      values.add(readValue(input));
    }
    return values;
  }

  private static IntList readInts(DataInputStream input) throws IOException {
    byte[] bytes = readBytes(input);
    IntList numbers = new IntArrayList(DeltaVarints.countValues(bytes));
    DeltaVarints.decodeValues(bytes, number -> numbers.add((int) number));
    return numbers;
  }

  private static LongList readLongs(DataInputStream input) throws IOException {
    byte[] bytes = readBytes(input);
    LongList numbers = new LongArrayList(DeltaVarints.countValues(bytes));
    DeltaVarints.decodeValues(bytes, numbers::add);
    return numbers;
  }

  private static byte[] readBytes(DataInputStream input) throws IOException {
    int byteCount = input.readInt();
    if (byteCount < 0 || byteCount > input.available()) {
      throw new IOException(
          "a list has " + byteCount + " bytes, but " + input.available() + " remain");
    }
    byte[] bytes = new byte[byteCount];
    input.readFully(bytes);
    return bytes;
  }

  private static Map<?, ?> readMap(DataInputStream input)
      throws IOException, ReflectiveOperationException {
    Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      map.put(readValue(input), readValue(input));
    }
    return map;
  }

  private static Constructor<?> findConstructor(String className)
      throws ReflectiveOperationException {
    Constructor<?> constructor = CONSTRUCTORS_BY_CLASS_NAME.get(className);
    if (constructor == null) {
      Class<?> recordType = Class.forName(className).asSubclass(Record.class);
      constructor =
          recordType.getConstructor(
              Arrays.stream(recordType.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new));
      CONSTRUCTORS_BY_CLASS_NAME.put(className, constructor);
    }
    return constructor;
  }
}
