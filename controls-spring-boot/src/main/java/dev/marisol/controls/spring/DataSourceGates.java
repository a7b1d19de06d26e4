package dev.marisol.controls.spring;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.ConcurrencyLimit;
import dev.marisol.controls.admission.GatedDataSource;
import dev.marisol.controls.admission.WorkerGate;
import dev.marisol.controls.micrometer.AdmissionMetrics;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.lang.reflect.Modifier;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.sql.DataSource;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.RawTargetAccess;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.support.AopUtils;
import org.springframework.aop.support.DefaultIntroductionAdvisor;
import org.springframework.aop.support.DelegatingIntroductionInterceptor;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.core.InfrastructureProxy;

/**
 * Gives each {@link DataSource} bean a gate. Threads without a request context, such as migrations
 * and scheduled jobs, bypass it. The bean keeps its class unless that is final.
 */
final class DataSourceGates implements BeanPostProcessor, MeterBinder {
  /** Makes Spring bind a transaction to the pool, so code that holds the pool itself joins it. */
  public interface GatedPool extends InfrastructureProxy, RawTargetAccess {
    /** Redeclared, or Spring would replace the returned pool with its proxy. */
    @Override
    Object getWrappedObject();
  }

  private final ObjectProvider<AdmissionProperties> properties;
  private final List<AdmissionMetrics> metrics = new CopyOnWriteArrayList<>();

  /**
   * By pool and by proxy. Spring finds a transaction by its data source's identity, so all names of
   * a pool must get one proxy.
   */
  private final IdentityHashMap<Object, Object> proxies = new IdentityHashMap<>();

  DataSourceGates(ObjectProvider<AdmissionProperties> properties) {
    this.properties = properties;
  }

  @Override
  public synchronized Object postProcessAfterInitialization(Object bean, String beanName) {
    if (!(bean instanceof DataSource pool)) {
      return bean;
    }
    Object proxy = proxies.computeIfAbsent(pool, unused -> createProxy(pool, beanName));
    proxies.put(proxy, proxy);
    return proxy;
  }

  private Object createProxy(DataSource pool, String beanName) {
    WorkerGate gate = properties.getObject().createGate(ConcurrencyLimit.ADAPTIVE);
    metrics.add(new AdmissionMetrics(beanName, gate));
    DataSource gated = new GatedDataSource(pool, gate);
    MethodInterceptor interceptor =
        call ->
            call.getMethod().getName().equals("getConnection")
                    && !RequestContext.getCurrent().equals(RequestContext.DEFAULT)
                ? getConnection(gated, call)
                : call.proceed();
    ProxyFactory factory = new ProxyFactory(pool);
    factory.setProxyTargetClass(!Modifier.isFinal(pool.getClass().getModifiers()));
    factory.addAdvice(interceptor);
    factory.addAdvisor(
        new DefaultIntroductionAdvisor(
            new DelegatingIntroductionInterceptor((GatedPool) () -> pool), GatedPool.class));
    return factory.getProxy();
  }

  private static @Nullable Object getConnection(DataSource gated, MethodInvocation call)
      throws Throwable {
    return AopUtils.invokeJoinpointUsingReflection(
        gated,
        DataSource.class.getMethod("getConnection", call.getMethod().getParameterTypes()),
        call.getArguments());
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    metrics.forEach(binder -> binder.bindTo(registry));
  }
}
