package dev.marisol.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

class FrameCodecTest {
  private final FrameCodec codec = new FrameCodec(TextMessage.CODEC);

  @Provide
  Arbitrary<Frame> frames() {
    Arbitrary<Long> longs = Arbitraries.longs();
    Arbitrary<TextMessage> messages =
        Arbitraries.strings().ascii().ofMaxLength(20).map(TextMessage::new);
    return Arbitraries.oneOf(
        Combinators.combine(
                longs,
                longs,
                longs,
                longs,
                Arbitraries.integers().between(0, 255),
                Arbitraries.of(true, false),
                messages)
            .as(Frame.Request::new),
        Combinators.combine(
                longs, longs, Arbitraries.oneOf(longs, Arbitraries.just(Frame.NOT_LATE)), messages)
            .as(Frame.Reply::new));
  }

  @Property(seed = "1")
  void decodesWhatItEncodes(@ForAll("frames") Frame frame) {
    assertThat(codec.decode(Unpooled.wrappedBuffer(encode(frame)))).isEqualTo(frame);
  }

  @Property(seed = "2", tries = 5000)
  void rejectsCorruptInputOrDecodesItExactly(
      @ForAll("frames") Frame frame,
      @ForAll @IntRange(max = 60) int index,
      @ForAll byte value,
      @ForAll @IntRange(min = -2, max = 2) int lengthChange) {
    byte[] bytes = encode(frame);
    bytes = Arrays.copyOf(bytes, bytes.length + lengthChange);
    bytes[index % bytes.length] = value;
    Frame decoded;
    try {
      decoded = codec.decode(Unpooled.wrappedBuffer(bytes));
    } catch (IllegalArgumentException | IndexOutOfBoundsException rejected) {
      return;
    }
    assertThat(encode(decoded)).isEqualTo(bytes);
  }

  private byte[] encode(Frame frame) {
    ByteBuf output = Unpooled.buffer();
    codec.encode(frame, output);
    return ByteBufUtil.getBytes(output);
  }
}
