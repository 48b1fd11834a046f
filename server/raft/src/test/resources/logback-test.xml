<configuration>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level %logger{0} %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="com.alipay" level="${library.log:-OFF}"/>
  <root level="${test.log:-OFF}">
    <appender-ref ref="out"/>
  </root>
</configuration>
