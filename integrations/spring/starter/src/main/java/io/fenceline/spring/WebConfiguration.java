package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import jakarta.servlet.DispatcherType;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.beans.factory.config.BeanFactoryPostProcessor;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnWebApplication;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.boot.web.servlet.ServletContextInitializer;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.core.env.Environment;
import org.springframework.util.ClassUtils;
import org.springframework.web.servlet.HandlerExceptionResolver;
import org.springframework.web.servlet.config.annotation.AsyncSupportConfigurer;
import org.springframework.web.servlet.config.annotation.WebMvcConfigurer;

/** Guards responses and calls over HTTP, or keeps the application from starting. */
@Configuration(proxyBeanMethods = false)
final class WebConfiguration {
  private WebConfiguration() {}

  @Bean
  @ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.REACTIVE)
  static BeanFactoryPostProcessor fencelineRefusesWebFlux() {
    return beans -> {
      throw new UnsafeWiringException(
          "WebFlux moves a request between threads, which its tickets do not follow",
          "Use Spring MVC on Tomcat, with virtual threads if you like.");
    };
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(name = "org.springframework.web.client.RestClient")
  static final class WithHttpClients {
    private WithHttpClients() {}

    @Bean
    static HttpClients fencelineHttpClients(BeanFactory beans) {
      return new HttpClients(FencelineAutoConfiguration.later(beans, Guard.class));
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.SERVLET)
  static final class WithServlets {
    @Bean
    ServletContextInitializer fencelineResponses(
        Guard guard, FencelineProperties properties, Environment environment) {
      return context -> {
        if (!ClassUtils.isPresent("org.apache.catalina.Engine", getClass().getClassLoader())
            || !ExchangeValve.install(guard, properties, context)) {
          throw new UnsafeWiringException(
              "the send queues of " + context.getServerInfo() + " cannot be held", "Use Tomcat.");
        }
        Destinations.OfTomcat.declare(context, environment);
      };
    }

    @Bean
    @ConditionalOnMissingBean
    ReaderResolver fencelineReaders(FencelineProperties properties) {
      String header = properties.web().readerHeader();
      boolean hasOAuth =
          ClassUtils.isPresent(
              "org.springframework.security.oauth2.core.ClaimAccessor",
              getClass().getClassLoader());
      return request -> {
        Optional<List<Ticket>> inToken = hasOAuth ? AccessTokens.tickets() : Optional.empty();
        if (inToken.isPresent()) {
          return inToken;
        }
        List<String> values =
            header == null ? List.of() : Collections.list(request.getHeaders(header));
        return values.isEmpty()
            ? Optional.empty()
            : Optional.of(Tickets.parse(String.join(",", values)));
      };
    }

    /** Last by default, and so after authentication. */
    @Bean
    FilterRegistrationBean<ReaderFilter> fencelineReaderFilter(
        Guard guard, ReaderResolver readers) {
      var registration = new FilterRegistrationBean<>(new ReaderFilter(guard, readers));
      registration.setDispatcherTypes(DispatcherType.REQUEST, DispatcherType.ASYNC);
      return registration;
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.SERVLET)
  @ConditionalOnClass(name = "org.springframework.web.servlet.DispatcherServlet")
  static final class WithMvc implements WebMvcConfigurer {
    @Override
    public void configureAsyncSupport(AsyncSupportConfigurer async) {
      AsyncWork work = new AsyncWork();
      async.registerCallableInterceptors(work).registerDeferredResultInterceptors(work);
    }

    @Override
    public void extendHandlerExceptionResolvers(List<HandlerExceptionResolver> resolvers) {
      resolvers.add(0, new AsyncWork());
    }
  }
}
