package dev.marisol.node.http;

import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Accepts a server's certificate chain without validating it again if the same bytes were accepted
 * for the same host within the last second. Every handshake still proves that the server has the
 * certificate's key. Rejections are not cached. Confined to one event loop.
 */
final class CachingTrustManager extends X509ExtendedTrustManager {
  /** Bounds the cache, and the time for which a certificate is accepted after it has expired. */
  private static final long MAX_AGE_NANOS = Duration.ofSeconds(1).toNanos();

  private record Validation(String host, String authType, List<ByteBuffer> encodedChain) {}

  private final X509ExtendedTrustManager delegate;
  private final LongSupplier nanoClock;
  private final Set<Validation> accepted = new HashSet<>();
  private long clearedNanos;

  CachingTrustManager(X509ExtendedTrustManager delegate, LongSupplier nanoClock) {
    this.delegate = delegate;
    this.nanoClock = nanoClock;
    clearedNanos = nanoClock.getAsLong();
  }

  /** Returns a cache in front of the trust store of this JVM. */
  static CachingTrustManager wrapDefaultManager() {
    try {
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init((KeyStore) null);
      return new CachingTrustManager(
          (X509ExtendedTrustManager) factory.getTrustManagers()[0], System::nanoTime);
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("cannot read the trust store", exception);
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - clearedNanos > MAX_AGE_NANOS) {
      accepted.clear();
      clearedNanos = nowNanos;
    }
    List<ByteBuffer> encodedChain = new ArrayList<>();
    for (X509Certificate certificate : chain) {
      encodedChain.add(ByteBuffer.wrap(certificate.getEncoded()));
    }
    Validation validation = new Validation(engine.getPeerHost(), authType, encodedChain);
    if (!accepted.contains(validation)) {
      delegate.checkServerTrusted(chain, authType, engine);
      accepted.add(validation);
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    delegate.checkServerTrusted(chain, authType, socket);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    delegate.checkServerTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    delegate.checkClientTrusted(chain, authType, engine);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    delegate.checkClientTrusted(chain, authType, socket);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    delegate.checkClientTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return delegate.getAcceptedIssuers();
  }
}
