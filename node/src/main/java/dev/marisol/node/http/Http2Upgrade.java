package dev.marisol.node.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.HTTP_UPGRADE_SETTINGS_HEADER;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.Base64;

/** The headers with which an HTTP/1.1 request asks for h2c (RFC 7540, section 3.2). */
final class Http2Upgrade {
  static final String RESPONSE =
      "HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\nupgrade: h2c\r\n\r\n";

  private Http2Upgrade() {}

  static boolean isRequested(HttpHeaders headers) {
    return headers.containsValue(
            HttpHeaderNames.UPGRADE, Http2CodecUtil.HTTP_UPGRADE_PROTOCOL_NAME, false)
        && headers.containsValue(HttpHeaderNames.CONNECTION, HttpHeaderNames.UPGRADE, true)
        && headers.containsValue(HttpHeaderNames.CONNECTION, HTTP_UPGRADE_SETTINGS_HEADER, true)
        && headers.getAll(HTTP_UPGRADE_SETTINGS_HEADER).size() == 1;
  }

  /** Applies the request's {@code HTTP2-Settings} to {@code session}, unless they are invalid. */
  static boolean tryApplySettings(
      ChannelHandlerContext context, HttpHeaders headers, Http2ServerSession session) {
    try (DefaultHttp2FrameReader reader = new DefaultHttp2FrameReader()) {
      byte[] payload = Base64.getUrlDecoder().decode(headers.get(HTTP_UPGRADE_SETTINGS_HEADER));
      ByteBuf frame = Unpooled.buffer();
      Http2CodecUtil.writeFrameHeader(
          frame, payload.length, Http2FrameTypes.SETTINGS, new Http2Flags(), 0);
      reader.readFrame(
          context,
          frame.writeBytes(payload),
          new Http2FrameAdapter() {
            @Override
            public void onSettingsRead(ChannelHandlerContext unused, Http2Settings settings)
                throws Http2Exception {
              session.applySettings(settings);
            }
          });
      return true;
    } catch (Http2Exception | IllegalArgumentException invalidSettings) {
      return false;
    }
  }
}
