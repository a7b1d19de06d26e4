package dev.marisol.controls.spring;

import dev.marisol.controls.Priority;
import dev.marisol.controls.admission.WorkerGate;
import dev.marisol.controls.micrometer.AdmissionMetrics;
import dev.marisol.controls.servlet.AdmissionFilter;
import dev.marisol.controls.servlet.CompletionFilter;
import dev.marisol.controls.servlet.ShedResponder;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.ServletContext;
import java.util.Comparator;
import java.util.function.BinaryOperator;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnNotWarDeployment;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.boot.autoconfigure.condition.ConditionalOnWebApplication;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.core.Ordered;
import org.springframework.util.function.SingletonSupplier;
import org.springframework.web.cors.CorsUtils;
import org.springframework.web.servlet.DispatcherServlet;
import org.springframework.web.servlet.function.RouterFunction;
import org.springframework.web.servlet.mvc.method.RequestMappingInfoHandlerMapping;

/** Puts a Spring MVC application behind an {@link AdmissionFilter}, with a partition per route. */
@AutoConfiguration
@ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.SERVLET)
@ConditionalOnClass(DispatcherServlet.class)
@ConditionalOnProperty(prefix = AdmissionProperties.PREFIX, name = "enabled", matchIfMissing = true)
@EnableConfigurationProperties({AdmissionProperties.class, ClientProperties.class})
public final class AdmissionAutoConfiguration {
  private static final String GATE_BEAN = "httpWorkerGate";

  /** After Spring's observation filter, so that sheds are in its metrics, and before security. */
  private static final int FILTER_ORDER = Ordered.HIGHEST_PRECEDENCE + 10;

  /** Directly after Spring Session's filter, whose default order is 50 above the highest. */
  private static final int COMPLETION_FILTER_ORDER = Ordered.HIGHEST_PRECEDENCE + 51;

  private static final BinaryOperator<Priority> LOWER_PRIORITY =
      BinaryOperator.minBy(Comparator.comparingInt(Priority::level));

  @Bean(GATE_BEAN)
  @ConditionalOnMissingBean(name = GATE_BEAN)
  WorkerGate httpWorkerGate(AdmissionProperties properties) {
    return properties.createGate(properties.limit().createLimit());
  }

  @Bean
  @ConditionalOnMissingBean
  ShedResponder shedResponder() {
    return ShedResponder.DEFAULT;
  }

  @Bean
  PoolGates admissionPoolGates(
      AdmissionProperties properties, @Qualifier(GATE_BEAN) WorkerGate gate) {
    return new PoolGates(properties, gate);
  }

  @Bean
  FilterRegistrationBean<AdmissionFilter> admissionFilterRegistration(
      @Qualifier(GATE_BEAN) WorkerGate gate,
      PoolGates pools,
      AdmissionProperties properties,
      ShedResponder responder,
      ObjectProvider<RequestMappingInfoHandlerMapping> mappings,
      ObjectProvider<RouterFunction<?>> routers,
      BeanFactory beans) {
    // Filters are created before the controllers are mapped.
    SingletonSupplier<RouteTable<String>> partitions =
        SingletonSupplier.of(
            () -> RouteTable.createPartitions(routers.orderedStream(), mappings.stream()));
    RouteTable<Priority> configured = RouteTable.createPriorities(properties);
    SingletonSupplier<RouteTable<Priority>> priorities =
        SingletonSupplier.of(() -> RouteTable.addActuatorRoutes(configured, mappings.stream()));
    AdmissionFilter filter =
        new AdmissionFilter(
                gate,
                properties.createHeaders(),
                request ->
                    // No controller runs for a preflight, and a browser cannot read its shed.
                    CorsUtils.isPreFlightRequest(request)
                        ? Priority.EXEMPT
                        : priorities.obtain().findConfiguredValue(request, LOWER_PRIORITY))
            .withGateSelector(pools::findGate)
            .withPartitioner(request -> partitions.obtain().findValue(request))
            .withShedResponder(new CorsShedResponder(responder, beans));
    if (!properties.longPolls().isEmpty()) {
      RouteTable<Boolean> polls = RouteTable.createLongPolls(properties);
      filter =
          filter.withLongPolls(request -> polls.findConfiguredValue(request, Boolean::logicalAnd));
    }
    ClientProperties clients = beans.getBean(ClientProperties.class);
    if (clients.fairness() || clients.waitingRoomKey() != null) {
      filter = filter.withClients(clients.createGate(), clients.createIdentity());
    }
    FilterRegistrationBean<AdmissionFilter> registration = new FilterRegistrationBean<>(filter);
    registration.setOrder(FILTER_ORDER);
    registration.setDispatcherTypes(DispatcherType.REQUEST, DispatcherType.ASYNC);
    return registration;
  }

  @Bean
  FilterRegistrationBean<CompletionFilter> admissionCompletionFilterRegistration() {
    var registration = new FilterRegistrationBean<>(new CompletionFilter());
    registration.setName("admissionCompletionFilter");
    registration.setOrder(COMPLETION_FILTER_ORDER);
    registration.setDispatcherTypes(DispatcherType.REQUEST, DispatcherType.ASYNC);
    return registration;
  }

  @Bean
  CompletionInterceptor admissionCompletionInterceptor() {
    return new CompletionInterceptor();
  }

  @Bean
  SessionRemovalListener admissionSessionRemovalListener() {
    return new SessionRemovalListener();
  }

  @Bean
  ShedExceptionResolver shedExceptionResolver(ShedResponder responder) {
    return new ShedExceptionResolver(responder);
  }

  @Bean
  CallableContextInterceptor callableContextInterceptor() {
    return new CallableContextInterceptor();
  }

  @Bean
  EventStreamInterceptor eventStreamInterceptor() {
    return new EventStreamInterceptor();
  }

  @Bean
  AdmissionMetrics httpAdmissionMetrics(@Qualifier(GATE_BEAN) WorkerGate gate) {
    return new AdmissionMetrics("http", gate);
  }

  @Bean
  @ConditionalOnProperty(
      prefix = AdmissionProperties.PREFIX,
      name = "gate-data-sources",
      havingValue = "true")
  static DataSourceGates dataSourceGates(ObjectProvider<AdmissionProperties> properties) {
    return new DataSourceGates(properties);
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(name = "org.apache.catalina.startup.Tomcat")
  @ConditionalOnNotWarDeployment
  static class TomcatConfiguration {
    @Bean
    TomcatQueueTimer tomcatQueueTimer(ServletContext servletContext) {
      return new TomcatQueueTimer(servletContext);
    }
  }
}
