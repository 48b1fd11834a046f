<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss.SSS, UTC} %level %logger{0}: %msg %kvp%n</pattern>
    </encoder>
  </appender>
  <logger name="io.fenceline" level="INFO"/>
  <logger name="com.alipay" level="OFF"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
